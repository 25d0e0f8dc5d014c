package site

import (
	"regexp"
	"strings"
	"sync"
	"unicode"
)

// shortestToken is the length from which a user's name is taken for a token.
const shortestToken = 20

// IsToken reports whether a user's name is taken for a token, as in https://TOKEN:x-oauth-basic@github.com.
func IsToken(user string) bool { return len(user) >= shortestToken && !strings.Contains(user, ".") }

// hostAndPort matches what may be shown of an address.
var hostAndPort = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(\[[[:xdigit:]:.]+\]|[\pL\pM\pN_*.-]*)(:\d{1,5})?$`)
})

// Mask returns an address with mask in place of all but its scheme, host and port, since nothing says which of the rest is a secret.
// It need not be given a valid address, and hides the host too if that may be part of a password.
func Mask(address, mask string) string {
	if !strings.Contains(address, "\n") {
		return maskLine(address, mask)
	}
	lines := strings.Split(address, "\n")
	for i, line := range lines {
		lines[i] = maskLine(line, mask)
	}
	return strings.Join(lines, "\n")
}

func maskLine(address, mask string) string {
	shown, rest := "", address
	if before, after, ok := strings.Cut(address, "://"); ok && !strings.ContainsAny(before, "@/?#=") {
		shown, rest = before+"://", after
	}
	host, tail := rest, ""
	if end := strings.IndexFunc(rest, func(r rune) bool { return r == '/' || r == '?' || r == '#' || r == '\\' || unicode.IsSpace(r) }); end >= 0 {
		host, tail = rest[:end], rest[end:]
	}
	// People do not escape their passwords, so one may run from a colon to any later "@".
	if at := strings.LastIndexByte(tail, '@'); at >= 0 && strings.Contains(host+tail[:at], ":") {
		return shown + mask
	}
	user := ""
	if at := strings.LastIndexByte(host, '@'); at >= 0 {
		user, host = mask+"@", host[at+1:]
	}
	switch {
	case !isPlainHost(host) && !hostAndPort().MatchString(host):
		return shown + mask
	case strings.TrimSpace(tail) == "" || tail == "/":
		return shown + user + host + tail
	}
	return shown + user + host + "/" + mask
}
