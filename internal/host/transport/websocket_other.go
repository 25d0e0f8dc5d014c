//go:build !js

package transport

import (
	"context"
	"net"
	"net/http"
	"net/url"

	"github.com/coder/websocket"

	"keystead.example/keystead/internal/proto/wire"
)

// HasSockets is false in a browser.
const HasSockets = true

// onPlatform leaves a dialer as it is.
func (d Dialer) onPlatform(*url.URL) Dialer { return d }

// upgrade turns the carrier into a WebSocket. For wss:// the reverse proxy's
// certificate is checked as for any web site; the pinned TLS runs inside.
func (c *Conn) upgrade(ctx context.Context, u *url.URL) error {
	carrier := c.carrier
	client := &http.Client{
		Transport: &http.Transport{
			DialContext:            func(context.Context, string, string) (net.Conn, error) { return carrier, nil },
			DisableCompression:     true,
			MaxResponseHeaderBytes: maxProxyAnswer,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	ws, _, err := websocket.Dial(ctx, u.String(), //nolint:bodyclose // The library owns the body.
		&websocket.DialOptions{HTTPClient: client, Subprotocols: []string{wire.ALPN}})
	if err != nil {
		return err
	}
	c.carrier = &webSocket{websocket.NetConn(context.WithoutCancel(ctx), ws, websocket.MessageBinary), ws}
	return nil
}
