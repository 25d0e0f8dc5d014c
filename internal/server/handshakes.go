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
	// leastGrace is that for a client that is known to be near, and whose site has many handshakes.
	leastGrace = 250 * time.Millisecond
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
	until time.Duration // when its grace ends
}

// startHandshake returns a place for c, or nil if it must wait. Clients that
// dawdle lose theirs, and so does a site that wants far more than c's, so that they cannot keep others out.
func (c *conn) startHandshake(grace time.Duration) *list.Element {
	s := c.server
	h, now := &s.handshakes, s.now()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.started.Len() >= s.limits.Handshakes {
		place := h.weakest(now, max(2*c.account.unfinished(), household))
		if place == nil {
			return nil
		}
		loser, why := h.started.Remove(place).(*handshake), s.metrics.closed.handshakeTimeout
		if now < loser.until {
			why = s.metrics.closed.madeWay
		}
		loser.conn.abort(why)
	}
	return h.started.PushBack(&handshake{c, now + grace})
}

// weakest returns an old handshake that has had its time, or whose site has more than so many, or else nil.
func (h *handshakes) weakest(now time.Duration, many int64) *list.Element {
	for place, looked := h.started.Front(), 0; place != nil && looked < sampleSize; place, looked = place.Next(), looked+1 {
		if old := place.Value.(*handshake); now >= old.until || old.conn.account.unfinished() > many {
			return place
		}
	}
	return nil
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
