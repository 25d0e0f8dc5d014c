package paths

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

const (
	// At each heartbeat an idle device tests its connections, so that within 30 s
	// it replaces those that a NAT has forgotten.
	heartbeat = 25 * time.Second
	// While it has leases, which bring news meanwhile, it does so behindAsks after it has asked those, so that a radio wakes once.
	// That lets the calls of the same step be written first. journal/one-burst-for-each-keep-alive.md has the figures.
	behindAsks = 20 * time.Millisecond
	// beatBytes is what the idle budget leaves for each heartbeat. The others are what keeps one path tested, both ways over IPv4.
	beatBytes                                  = 1120
	askBytes, callBytes, nudgeBytes, pingBytes = 100, 160, 104, 204
	// callGap is just over the time between two calls for an absent peer.
	callGap = 26*time.Second + 300*time.Millisecond
	// busyBeat is the bytes between heartbeats that can have built a queue on a slow link.
	busyBeat = 2 * slowRate
	// pingEvery is well within the time for which a server keeps a silent client.
	pingEvery = 20 * time.Minute
)

// followBeat follows the delivery client's Flush. It needs m.mu.
func (m *Manager) followBeat() {
	if m.delivery.TakeBeat() {
		m.heartbeat.Reset(behindAsks)
	}
}

// beat tests the connections that get no regular Pings or calls. If the budget is short, those go first that have gone untested longest.
func (m *Manager) beat() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return
	}
	if wait, beats := m.delivery.NextBeat(); beats && heartbeat+wait <= callGap {
		m.heartbeat.Reset(wait + behindAsks)
		return
	}
	m.heartbeat.Reset(heartbeat)
	var due []*session
	room := beatBytes
	for _, l := range m.lines {
		switch r := m.routes[l.Path]; {
		case r != nil && r.session != nil && (r.idle.pingAfter() == 0 || r.session.pingOverdue()):
			due = append(due, r.session)
		case l.up:
			room -= askBytes
		}
	}
	due = slices.DeleteFunc(due, func(s *session) bool {
		called := s.calling() > 0
		if called {
			room -= callBytes
			s.testCall()
		}
		return called
	})
	carried := m.carried.Load()
	busy := carried-m.beatAt > busyBeat
	m.beatAt = carried
	slices.SortFunc(due, func(a, b *session) int { return a.lastTested().Compare(b.lastTested()) })
	for _, s := range due {
		// A busy device tests with Pings, which its servers must answer. One is enough to show that all are lost.
		if room -= s.test(busy); busy || room < nudgeBytes {
			break
		}
	}
}

// suspectAll tests the other connections when one is lost, since the cause may
// be at this end: a NAT that forgot one mapping has often forgotten them all.
// It needs m.mu.
func (m *Manager) suspectAll() {
	m.delivery.Suspect()
	for _, r := range m.routes {
		if s := r.session; s != nil && time.Since(s.lastHeard()) > pingAfter {
			s.probe()
		}
	}
}

// outageEnded hurries the other paths when the first of a role has come back, unless
// that one is merely flapping. It needs m.mu.
func (m *Manager) outageEnded(first wire.Path) {
	if !m.budget.EndsOutage(time.Now()) {
		return
	}
	for _, r := range m.routes {
		if r.path != first {
			r.redial(AfterOutage)
		}
	}
	m.delivery.Suspect()
	m.step(nil)
}
