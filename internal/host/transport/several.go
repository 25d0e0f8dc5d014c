package transport

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// webSocketAfter is how long a server's plain addresses have to themselves. A WebSocket costs the server twice the memory and
// carries no datagrams, so it must not win a race by chance. This outlasts one lost SYN.
const webSocketAfter = 1500 * time.Millisecond

var errNeedsWebSocket = errors.New("a browser can reach only a server with a ws:// or wss:// address")

// CanDial reports whether this device can dial one of a server's addresses. A browser needs a WebSocket.
func CanDial(server wire.Server) bool { return HasSockets || server.HasWebSocket() }

// Open dials a server and checks its key. The caller then writes Hello, and
// whatever else is ready, which leaves with the end of the handshake. Its errors
// are of type *Error.
//
// Of several addresses the plain ones go first. Each is begun when the one before has failed, or has not answered in time.
func (d Dialer) Open(ctx context.Context, server wire.Server) (*Conn, error) {
	plain, webSockets := server.Addrs()
	if !HasSockets {
		plain = nil
	}
	addrs := slices.Concat(plain, webSockets)
	if len(addrs) == 0 {
		return nil, &Error{StageTCP, errNeedsWebSocket}
	}
	var attempts []func(context.Context) (*Conn, error)
	answered := make([]atomic.Bool, len(addrs))
	for i, addr := range addrs {
		one := d
		one.answered, one.publicOnly = &answered[i], server.PublicOnly
		attempts = append(attempts, func(ctx context.Context) (*Conn, error) { return one.openAt(ctx, addr, server.Key) })
	}
	handshake := d.handshakeTurn()
	turn := func(i int) time.Duration {
		switch {
		case answered[i].Load(): // It is most likely the server, with a queue, and a second handshake would only add to that.
			return max(handshake, webSocketAfter)
		case i+1 == len(plain):
			return webSocketAfter
		}
		return nextAddrAfter
	}
	return firstOf(ctx, attempts, turn, func(c *Conn) { _ = c.Close() })
}
