package paths

import (
	"context"
	"errors"
	"net"
	"time"

	"keystead.example/keystead/internal/host/sleep"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/wire"
)

// This file is what a sync needs of the paths, since somebody waits for it.

const (
	verifyEvery = 20 * time.Millisecond
	// lastWords is what Close has at least, for messages that need only be handed to the system.
	lastWords = 50 * time.Millisecond
)

// Hurry tries every path that is down at once, whatever its back-off and whatever wait its server has asked for.
// Until done is called it has the effect of delivery.Client.Hurry. A Close that follows closely ends by the deadline too.
func (m *Manager) Hurry(deadline time.Time) (done func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.budget.Renew()
	for _, r := range m.routes {
		if r.session == nil {
			r.redialNow()
		}
	}
	end := m.delivery.Hurry()
	m.step(nil)
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.syncEnded, m.syncDue = time.Now(), deadline
		end()
	}
}

// leaveTimes returns how long Close may wait for queued messages, and before that for deposits by datagram.
func (m *Manager) leaveTimes() (flush, deliver time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.syncDue.IsZero() || time.Since(m.syncEnded) > flushTime {
		return m.flush, deliverTime
	}
	half := max(time.Until(m.syncDue)/2, lastWords)
	return min(m.flush, half), min(deliverTime, half)
}

// isRefusal reports whether a path is down because the server or the network has said no. Waiting may mend anything else.
func isRefusal(err error) bool {
	if refused, ok := errors.AsType[*transport.RefusedError](err); ok {
		return refused.Code != wire.RefusedBusy || refused.Limit == wire.LimitMonth
	}
	if slow, ok := errors.AsType[net.Error](err); ok && slow.Timeout() {
		return false
	}
	_, dialling := errors.AsType[*transport.Error](err)
	return dialling && !errors.Is(err, errLate) && !errors.Is(err, context.Canceled)
}

// Connections are those to servers that were open at one moment.
type Connections []*session

// Connections returns those that are open now.
func (m *Manager) Connections() (open Connections) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, r := range m.routes {
		if r.session != nil {
			open = append(open, r.session)
		}
	}
	return open
}

// Verify pings on each, and waits until it has answered, or its end has been handled. It reports whether any
// has been lost. Those are dialled again, as after any loss.
func (c Connections) Verify(ctx context.Context) (lost bool) {
	began := time.Now()
	for _, s := range c {
		s.probe()
	}
	for _, s := range c {
		for !s.reported.Load() && s.lastHeard().Before(began) {
			if sleep.For(ctx, verifyEvery) != nil {
				return lost
			}
		}
		lost = lost || s.failure() != nil && !errors.Is(s.failure(), errUnwanted)
	}
	return lost
}

func (s *session) failure() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}
