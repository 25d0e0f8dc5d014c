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
	"net/http"
	"net/url"
	"os"
	"strings"

	"golang.org/x/net/http/httpproxy"
)

const maxProxyAnswer = 32 << 10

// errProxyURL does not quote the URL, which may hold a password.
var errProxyURL = errors.New("HTTPS_PROXY is not a URL like http://user:password@host:port; " +
	"in the user and password, write % as %25, # as %23, / as %2F, ? as %3F, \\ as %5C and a space as %20")

// proxyFor returns the proxy through which to reach a host:port, or nil if it is to be dialled directly.
func (d Dialer) proxyFor(target string) (*url.URL, error) {
	site := &url.URL{Scheme: "https", Host: target}
	if d.Proxy != nil {
		return d.Proxy(&http.Request{URL: site})
	}
	// A proxy reaches the servers from a network that allows nothing else; set HTTPS_PROXY there. Elsewhere it
	// only costs: by arithmetic an idle hour took 29 kB through one, against 16.3 measured without
	// (journal/figures-on-a-quiet-machine.md, version 1).
	setting := cmp.Or(os.Getenv("HTTPS_PROXY"), os.Getenv("https_proxy"))
	if setting == "" || exemptFromProxy(site) {
		return nil, nil
	}
	return parseProxy(setting)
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
	if proxy.Scheme != "http" && proxy.Scheme != "https" {
		return nil, errors.New("HTTPS_PROXY must be an http:// or https:// URL")
	}
	return proxy, nil
}

// tunnel asks the proxy at the other end of the socket to CONNECT to target.
func (c *Conn) tunnel(ctx context.Context, proxy *url.URL, target string) error {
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
