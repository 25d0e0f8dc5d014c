package paths

import "time"

// Reverse proxies and load balancers close a connection that has carried no data for a
// fixed time, often 60 or 100 s, whatever TCP keepalives it has. Pinging every server that
// often would cost several times the idle budget, so each route learns whether it must.
const (
	// minIdleLimit bounds the traffic that a server can cause by hanging up.
	minIdleLimit = 15 * time.Second
	// Two silences are taken for the same limit if they differ by less than idleTolerance.
	idleTolerance = 3 * time.Second
	// idleMargin is how long before the limit a Ping is sent.
	idleMargin = 5 * time.Second
	// idleMemory is how long a limit is believed, since its operator may raise it.
	idleMemory = 24 * time.Hour
)

// idleLimit learns how long a route's connections may stay silent.
type idleLimit struct {
	suspected time.Duration // the silence before the latest close
	limit     time.Duration
	learnt    time.Time
}

// closedAfter is told of each connection that the far end closed without a word. One
// close may be a crash or a reload, so it takes two after the same silence.
func (l *idleLimit) closedAfter(silence time.Duration) {
	if silence < minIdleLimit {
		return
	}
	if (silence - l.suspected).Abs() < idleTolerance {
		l.limit, l.learnt = min(silence, l.suspected), time.Now()
	}
	l.suspected = silence
}

// pingAfter returns the silence after which a Ping is needed, or zero if no limit is known.
func (l *idleLimit) pingAfter() time.Duration {
	if l.limit == 0 || time.Since(l.learnt) > idleMemory {
		return 0
	}
	return l.limit - idleMargin
}

// keepOpen pings s just often enough for the route's idle limit, for as long as there is one.
func (r *route) keepOpen(s *session) {
	r.m.mu.Lock()
	defer r.m.mu.Unlock()
	after := r.idle.pingAfter()
	if after == 0 || r.session != s || r.m.closed {
		return
	}
	wait := after - time.Since(s.lastHeard())
	if wait <= 0 {
		s.probe()
		wait = after
	}
	time.AfterFunc(wait, func() { r.keepOpen(s) })
}
