package server

import (
	"container/list"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// handshakeGrace is how long a handshake keeps its place when others want one.
	// Without it, a herd from far away would push itself out before any finished.
	handshakeGrace = 2 * time.Second
	// handshakeRetry is how soon a connection asks again for a place.
	handshakeRetry = 20 * time.Millisecond
)

// handshakes bounds the TLS handshakes under way, each of which holds several
// times the memory of an open connection.
type handshakes struct {
	mu      sync.Mutex
	started list.List // of *handshake, oldest first
}

type handshake struct {
	conn  *conn
	since time.Duration
}

// startHandshake returns a place for c, or nil if it must wait. Clients that
// dawdle lose theirs, so that they cannot keep others out.
func (c *conn) startHandshake() *list.Element {
	s := c.server
	h, now := &s.handshakes, s.now()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.started.Len() >= s.limits.Handshakes {
		oldest := h.started.Front().Value.(*handshake)
		if now-oldest.since < handshakeGrace {
			return nil
		}
		h.started.Remove(h.started.Front())
		oldest.conn.abort(s.metrics.closed.handshakeTimeout)
	}
	return h.started.PushBack(&handshake{c, now})
}

func (c *conn) endHandshake(place *list.Element, err error) {
	h := &c.server.handshakes
	h.mu.Lock()
	h.started.Remove(place)
	h.mu.Unlock()
	switch {
	case err == nil:
	case rejectsKey(err):
		c.abort(c.server.metrics.closed.wrongKey)
	default:
		c.abort(c.server.metrics.closed.handshake)
	}
}

// rejectsKey reports whether a client ended the handshake because its list has another key for this address.
func rejectsKey(err error) bool {
	const badCertificate = tls.AlertError(42)
	alert, ok := errors.AsType[*net.OpError](err) // crypto/tls does not export the type of a received alert
	return ok && alert.Op == "remote error" && alert.Err.Error() == badCertificate.Error()
}
