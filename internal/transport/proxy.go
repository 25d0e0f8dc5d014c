package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

const maxProxyAnswer = 32 << 10

func (d Dialer) proxyFor(target string) (*url.URL, error) {
	lookup := d.Proxy
	if lookup == nil {
		lookup = http.ProxyFromEnvironment
	}
	proxy, err := lookup(&http.Request{URL: &url.URL{Scheme: "https", Host: target}})
	switch {
	case err != nil: // its text may quote the proxy's password
		return nil, errors.New("HTTPS_PROXY is not a valid URL")
	case proxy != nil && proxy.Scheme != "http" && proxy.Scheme != "https":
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
