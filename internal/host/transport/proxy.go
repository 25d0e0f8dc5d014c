package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"

	"golang.org/x/net/http/httpproxy"
	netproxy "golang.org/x/net/proxy"

	"keystead.example/keystead/internal/proto/wire"
)

const (
	maxProxyAnswer = 32 << 10
	socks          = "socks5"
)

// errProxyURL does not quote the URL, which may hold a password.
var errProxyURL = errors.New("it is not a URL like http://user:password@host:port; " +
	"in the user and password, write % as %25, # as %23, / as %2F, ? as %3F, \\ as %5C and a space as %20")

// NoProxy is the choice of no proxy, whatever the environment says.
const NoProxy = "none"

// CheckProxy refuses a choice that is not empty, NoProxy or a proxy's address. Its error does not quote it.
func CheckProxy(choice string) error {
	if choice == "" || choice == NoProxy {
		return nil
	}
	if _, err := parseProxy(choice); err != nil {
		return fmt.Errorf("the proxy: %w", err)
	}
	return nil
}

// ShowProxy returns a choice or a variable's value without its password.
func ShowProxy(choice string) string {
	if choice == "" || choice == NoProxy {
		return choice
	}
	if u, err := parseProxy(choice); err == nil {
		return u.Scheme + "://" + u.Host
	}
	return "(mistyped)"
}

// proxyFor returns the proxy through which to reach a host:port, or nil if it is to be dialled directly.
func (d Dialer) proxyFor(target string) (*url.URL, error) {
	if !HasSockets { // A browser applies its own.
		return nil, nil
	}
	site := &url.URL{Scheme: "https", Host: target}
	if d.Proxy != nil {
		return d.Proxy(&http.Request{URL: site})
	}
	// A proxy reaches the servers from a network that allows nothing else, or hides the device's address from them. Elsewhere it
	// only costs: by arithmetic an idle hour took 29 kB through one, against 16.3 measured without
	// (journal/figures-on-a-quiet-machine.md, version 1).
	name, setting := proxySetting()
	if d.Chosen != nil && d.Chosen() != "" {
		name, setting = "the proxy setting", d.Chosen()
	}
	if setting == "" || setting == NoProxy || exemptFromProxy(site) {
		return nil, nil
	}
	proxy, err := parseProxy(setting)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return proxy, nil
}

// ReachesDirectly reports whether neither a proxy nor a web server stands between this device and one of a server's addresses.
func (d Dialer) ReachesDirectly(server wire.Server) bool {
	plain, _ := server.Addrs()
	return HasSockets && slices.ContainsFunc(plain, func(addr string) bool {
		proxy, err := d.proxyFor(addr)
		return proxy == nil && err == nil
	})
}

// proxySetting returns the variable that names the proxy, and its value. As in curl, the one for https goes first.
func proxySetting() (name, value string) {
	for _, name := range []string{"HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"} {
		if value := os.Getenv(name); value != "" {
			return name, value
		}
	}
	return "", ""
}

// DescribeProxy returns the variable that names this process's proxy, and that proxy without its password. Both are empty if there is none.
func DescribeProxy() (variable, proxy string) {
	variable, setting := proxySetting()
	return variable, ShowProxy(setting)
}

// MayLookUp reports whether this device may ask its own name server about a host:port. An owner who has chosen a SOCKS proxy,
// as for Tor, does not want that server to learn whom he contacts. Nor does a mistyped setting say that he would not mind.
func (d Dialer) MayLookUp(target string) bool {
	proxy, err := d.proxyFor(target)
	return err == nil && (proxy == nil || proxy.Scheme != socks)
}

// exemptFromProxy applies NO_PROXY and the exception for loopback. The library is given a stand-in
// for the proxy, because it takes a URL that it cannot parse to mean that there is none.
func exemptFromProxy(site *url.URL) bool {
	rules := httpproxy.Config{HTTPSProxy: "http://proxy.invalid", NoProxy: cmp.Or(os.Getenv("NO_PROXY"), os.Getenv("no_proxy"))}
	proxy, err := rules.ProxyFunc()(site)
	return proxy == nil && err == nil
}

func parseProxy(setting string) (*url.URL, error) {
	if !strings.Contains(setting, "://") {
		setting = "http://" + setting
	}
	proxy, err := url.Parse(setting)
	if err != nil || proxy.Hostname() == "" {
		return nil, errProxyURL
	}
	// These characters end the host, so in a password they would make a host of the user's name.
	if strings.Trim(proxy.Path, "/") != "" || strings.ContainsAny(setting, "?#") {
		return nil, errProxyURL
	}
	switch proxy.Scheme {
	case "http", "https":
	case socks, "socks5h", "socks": // GNOME writes the last. The proxy looks names up for all three.
		proxy.Scheme = socks
	default:
		return nil, errors.New("it must be an http://, https:// or socks5:// URL")
	}
	return proxy, nil
}

// dialled hands the SOCKS library a connection that is open already.
type dialled struct{ conn net.Conn }

func (d dialled) Dial(string, string) (net.Conn, error) { return d.conn, nil }

// tunnel asks the proxy at the other end of the socket to connect to target.
func (c *Conn) tunnel(ctx context.Context, proxy *url.URL, target string) error {
	if proxy.Scheme == socks {
		via, err := netproxy.FromURL(proxy, dialled{c.carrier})
		if err == nil {
			_, err = via.Dial("tcp", target) // The caller ends this by closing the socket.
		}
		return err
	}
	if proxy.Scheme == "https" {
		secure := tls.Client(c.carrier, &tls.Config{ServerName: proxy.Hostname(), MinVersion: tls.VersionTLS12})
		if err := secure.HandshakeContext(ctx); err != nil {
			return err
		}
		c.carrier = secure
	}
	request := &http.Request{
		Method: http.MethodConnect, URL: &url.URL{Opaque: target}, Host: target,
		Header: http.Header{"User-Agent": nil},
	}
	if user := proxy.User; user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(c.carrier); err != nil {
		return err
	}
	// The client speaks first in the tunnel, so the buffer cannot swallow any of it.
	answer, err := http.ReadResponse(bufio.NewReader(io.LimitReader(c.carrier, maxProxyAnswer)), request) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return err
	}
	if answer.StatusCode/100 != 2 {
		return fmt.Errorf("%s answered %d %s", proxy.Host, answer.StatusCode, http.StatusText(answer.StatusCode))
	}
	return nil
}
