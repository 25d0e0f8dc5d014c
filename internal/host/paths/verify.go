package paths

import (
	"context"
	"errors"
	"time"
)

const verifyEvery = 20 * time.Millisecond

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

// Verify pings on each, waits until it has answered or ended, and reports whether any
// has been lost. Those are dialled again, as after any loss.
func (c Connections) Verify(ctx context.Context) (lost bool) {
	began := time.Now()
	for _, s := range c {
		s.probe()
	}
	for _, s := range c {
		for s.failure() == nil && s.lastHeard().Before(began) {
			select {
			case <-time.After(verifyEvery):
			case <-ctx.Done():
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
