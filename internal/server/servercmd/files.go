package servercmd

import (
	"cmp"
	"net"
	"net/http"
	"sync"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

// connLimits keeps connections from taking the descriptors that all else needs. Conns is for those that
// the server has admitted, on either port, and waiting for those that are yet to become WebSockets.
func (o *Options) connLimits(files int) (conns, waiting int) {
	spare := 128 // half of them for the UDP port
	if o.Role == wire.Mailbox {
		spare += 1024 // the store's tables
	}
	all := max(files-spare, files/2)
	if o.WSListen != "" {
		waiting = all / 8
	}
	conns = min(cmp.Or(o.Limits.Conns, server.DefaultLimits().Conns), all-waiting)
	return conns, all - conns
}

// limitWaiting returns a ConnState hook that closes each new connection while so many others are still speaking HTTP.
func limitWaiting(limit int) func(net.Conn, http.ConnState) {
	var mu sync.Mutex
	waiting := map[net.Conn]bool{}
	return func(c net.Conn, state http.ConnState) {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case state == http.StateHijacked, state == http.StateClosed:
			delete(waiting, c)
		case state != http.StateNew:
		case len(waiting) < limit:
			waiting[c] = true
		default:
			_ = c.Close()
		}
	}
}
