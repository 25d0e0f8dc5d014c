package transport

import (
	"context"
	"errors"
	"net"
)

// Stream opens a plain connection to a host:port, through the proxy if there is one.
func (d Dialer) Stream(ctx context.Context, target string) (net.Conn, error) {
	if !HasSockets {
		return nil, ErrNoSockets
	}
	proxy, err := d.proxyFor(target)
	if err != nil {
		return nil, err
	}
	if proxy == nil {
		return d.dial(ctx, target)
	}
	socket, err := d.dial(ctx, hostPort(proxy))
	if err != nil {
		return nil, err
	}
	c := &Conn{socket: socket, carrier: socket}
	interrupt := context.AfterFunc(ctx, func() { _ = socket.Close() })
	if err = c.tunnel(ctx, proxy, target); !interrupt() {
		err = ctx.Err()
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return c.carrier, nil
}
