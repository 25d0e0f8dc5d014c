package transport

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"time"
)

// httpsHandshakeTimeout ends a handshake that stalls, which net/http does not tie to its request.
const httpsHandshakeTimeout = time.Minute

// HTTPS returns a transport for one web request, which goes the way that connections to servers do.
func (d Dialer) HTTPS() *http.Transport {
	return &http.Transport{
		Proxy:             func(r *http.Request) (*url.URL, error) { return d.proxyFor(hostPort(r.URL)) },
		DialContext:       func(ctx context.Context, _, addr string) (net.Conn, error) { return d.dial(ctx, addr) },
		DisableKeepAlives: true, MaxResponseHeaderBytes: maxProxyAnswer,
		TLSHandshakeTimeout: httpsHandshakeTimeout,
	}
}
