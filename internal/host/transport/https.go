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
		Proxy: func(r *http.Request) (*url.URL, error) {
			if _, err := keepPublic(hostPort(r.URL), nil, false); err != nil && r.Context().Value(onlyPublic{}) != nil {
				return nil, err
			}
			return d.proxyFor(hostPort(r.URL))
		},
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			addrs, err := d.addresses(ctx, addr)
			// A proxy is the owner's choice, and may be private.
			if target, guarded := ctx.Value(onlyPublic{}).(string); err == nil && guarded && addr == target {
				addrs, err = keepPublic(addr, addrs, d.Dial == nil)
			}
			if err != nil {
				return nil, err
			}
			return d.reach(ctx, addr, addrs)
		},
		DisableKeepAlives: true, MaxResponseHeaderBytes: maxProxyAnswer,
		TLSHandshakeTimeout: httpsHandshakeTimeout,
	}
}

type onlyPublic struct{}

// OnlyPublic returns the request as one that such a transport sends to no private address.
func OnlyPublic(r *http.Request) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), onlyPublic{}, hostPort(r.URL)))
}
