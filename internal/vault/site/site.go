// Package site decides which web site a saved login may be given to. Every way of filling in a password
// goes through it, so that none offers a login to a site that only looks like its own.
package site

import (
	"errors"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/weppos/publicsuffix-go/publicsuffix"
	"golang.org/x/net/idna"
)

const (
	// maxAuthority bounds a host with its user and port, as typed. It keeps the work for Punycode small.
	maxAuthority = 2048
	// maxHost is the longest name that DNS has.
	maxHost = 253
	// hostEnds has the characters at which a browser ends a host.
	hostEnds = `/\?#`
)

// ErrAddress is the error of Parse. It does not quote the address, which may hold a password.
var ErrAddress = errors.New("not the address of a site, such as https://example.com")

var defaultPorts = map[string]uint16{"http": 80, "https": 443}

// hostNames maps names as browsers do, which allow underscores and any hyphens.
var hostNames = idna.New(idna.MapForLookup(), idna.BidiRule(), idna.Transitional(false), idna.StrictDomainName(false), idna.CheckHyphens(false))

// Site is the part of an address that says who gets a password.
type Site struct {
	scheme string
	user   string // only outside the web, where Android puts the hash of an app's certificate
	host   string // in lower case and Punycode
	port   uint16 // zero for the scheme's own
}

// IsField reports whether a record's field holds one of its addresses: "url", "url2" and so on.
func IsField(name string) bool { return strings.TrimRight(name, "0123456789") == "url" }

// Parse reads an address as people save it or a browser gives it. One with no scheme means https.
// It does not use net/url, which refuses paths that browsers send, and ends a host elsewhere than they do.
func Parse(address string) (Site, error) {
	scheme, rest := cutScheme(strings.TrimSpace(address))
	s := Site{scheme: strings.ToLower(scheme)}
	if end := strings.IndexAny(rest, hostEnds); end >= 0 {
		rest = rest[:end]
	}
	at := strings.LastIndexByte(rest, '@')
	if len(rest) > maxAuthority || scheme == "" && at >= 0 { // An e-mail address is no site.
		return Site{}, ErrAddress
	}
	if scheme == "" {
		s.scheme = "https"
	} else if at >= 0 && !s.onWeb() {
		s.user, _, _ = strings.Cut(rest[:at], ":")
	}
	host := rest[at+1:]
	if colon := strings.LastIndexByte(host, ':'); colon > strings.LastIndexByte(host, ']') {
		port, err := strconv.ParseUint(host[colon+1:], 10, 16)
		if err != nil || port == 0 {
			return Site{}, ErrAddress
		}
		if host = host[:colon]; uint16(port) != defaultPorts[s.scheme] {
			s.port = uint16(port)
		}
	}
	if s.host = canonicalHost(host); s.host == "" {
		return Site{}, ErrAddress
	}
	return s, nil
}

// Of returns the site with a scheme and a host, which may have a port. It refuses any more, as Parse would read another host from it.
func Of(scheme, host string) (Site, error) {
	if got, _ := cutScheme(scheme + "://"); got == "" || got != scheme || strings.ContainsAny(host, hostEnds+"@") || host != strings.TrimSpace(host) {
		return Site{}, ErrAddress
	}
	return Parse(scheme + "://" + host)
}

// Path returns what an address has between its host and any query. It is unescaped, unless it has a stray "%".
func Path(address string) string {
	_, rest := cutScheme(strings.TrimSpace(address))
	path := rest[strings.IndexAny(rest+"?", hostEnds):strings.IndexAny(rest+"?", "?#")]
	if plain, err := url.PathUnescape(path); err == nil {
		return plain
	}
	return path
}

// cutScheme returns an address's scheme, if it begins with one, and what follows the "://".
func cutScheme(address string) (scheme, rest string) {
	scheme, rest, ok := strings.Cut(address, "://")
	if !ok || scheme == "" || strings.ContainsFunc(scheme, func(r rune) bool { return !isAlphanumeric(r) && r != '+' && r != '-' && r != '.' }) {
		return "", address
	}
	return scheme, rest
}

func isAlphanumeric(r rune) bool {
	return 'a' <= r && r <= 'z' || 'A' <= r && r <= 'Z' || '0' <= r && r <= '9'
}

// canonicalHost returns the one spelling of a host, or "" if it is none.
func canonicalHost(host string) string {
	if isPlainHost(host) {
		return host
	}
	return mapHost(host)
}

// isPlainHost reports whether a host is in its one spelling already, as nearly all are. Mapping it would take most of a listing's time.
func isPlainHost(host string) bool {
	last := byte('.')
	for i := range len(host) {
		c := host[i]
		if plain := 'a' <= c && c <= 'z' || '0' <= c && c <= '9' || (c == '.' || c == '-') && c != last; !plain { // "xn--" begins another script.
			return false
		}
		last = c
	}
	return last != '.' && len(host) <= maxHost
}

func mapHost(host string) string {
	if len(host) > 2 && host[0] == '[' && host[len(host)-1] == ']' {
		ip, err := netip.ParseAddr(host[1 : len(host)-1])
		if err != nil || !ip.Is6() || ip.Zone() != "" {
			return ""
		}
		return "[" + ip.String() + "]"
	}
	if !utf8.ValidString(host) {
		return ""
	}
	host, err := hostNames.ToASCII(host)
	host = strings.TrimSuffix(host, ".")
	if err != nil || len(host) > maxHost || strings.Contains("."+host+".", "..") ||
		strings.ContainsFunc(host, func(r rune) bool { return !isAlphanumeric(r) && r != '-' && r != '_' && r != '.' }) {
		return ""
	}
	return host
}

func (s Site) onWeb() bool { return defaultPorts[s.scheme] != 0 }

// Host returns the site's host, in the spelling of Hosts.
func (s Site) Host() string { return s.host }

// LooksLocal reports whether the site is of a kind that often has no https: an IP address, a port of its own, or a name in a home network.
func (s Site) LooksLocal() bool {
	last := s.host[strings.LastIndexByte(s.host, '.')+1:]
	return s.port != 0 || last == s.host || '0' <= last[0] && last[0] <= '9' ||
		slices.Contains([]string{"lan", "local", "home", "internal", "localdomain", "arpa", "box"}, last)
}

// Server returns the site's scheme, host and port alone.
func (s Site) Server() Site { return Site{scheme: s.scheme, host: s.host, port: s.port} }

// Folder names the site in a record's path. Two devices that make one path make one record, so no two web sites share one.
func (s Site) Folder() string {
	return strings.Replace(strings.TrimPrefix(s.Server().String(), "https://"), "://", "/", 1)
}

// String returns the site as an address with no path or password, which Parse reads back.
func (s Site) String() string {
	address := s.host
	if s.user != "" {
		address = s.user + "@" + address
	}
	if s.port != 0 {
		address += ":" + strconv.Itoa(int(s.port))
	}
	return s.scheme + "://" + address
}

// Hosts lists the hosts whose logins this site may get, its own first: those of which it is a subdomain, short of
// any public suffix, under which strangers have names. An IP address, or an app's name, has only itself.
func (s Site) Hosts() []string {
	hosts := []string{s.host}
	last := s.host[strings.LastIndexByte(s.host, '.')+1:]
	if !s.onWeb() || last[0] == '[' || '0' <= last[0] && last[0] <= '9' { // No top-level domain begins with a digit.
		return hosts
	}
	owned, err := publicsuffix.Domain(s.host)
	for host := s.host; err == nil && len(host) > len(owned); {
		_, host, _ = strings.Cut(host, ".")
		hosts = append(hosts, host)
	}
	return hosts
}

// Gets reports whether this site may be given a login that was saved for another: one for one of its Hosts, with
// the same port and scheme. A login for http also goes to https, but never the other way.
func (s Site) Gets(saved Site) bool {
	if saved.port != s.port || saved.user != s.user || saved.scheme != s.scheme && (saved.scheme != "http" || s.scheme != "https") {
		return false
	}
	return slices.Contains(s.Hosts(), saved.host)
}
