package paths

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/courier"
)

const (
	// At each heartbeat an idle device tests one connection, so that within 30 s
	// it replaces those that a NAT has forgotten.
	heartbeat = 25 * time.Second
	// callGap is just over the time between two calls for an absent peer.
	callGap = 26*time.Second + 300*time.Millisecond
	// busyBeat is the bytes between heartbeats that can have built a queue on a slow link.
	busyBeat = 2 * slowRate
	// pingEvery is well within the time for which a server keeps a silent client.
	pingEvery = 20 * time.Minute
)

var errMoved = errors.New("this device's address changed")

// beat tests the connection that has gone untested longest, of those that get no regular Pings.
func (m *Manager) beat() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return
	}
	m.heartbeat.Reset(heartbeat)
	var next *session
	for _, r := range m.routes {
		s := r.session
		if s == nil || r.idle.pingAfter() != 0 && !s.pingOverdue() {
			continue
		}
		if next == nil || s.lastTested().Before(next.lastTested()) {
			next = s
		}
	}
	if next != nil && next.calling() > 0 {
		m.heartbeat.Reset(next.calling())
		return
	}
	carried := m.carried.Load()
	busy := carried-m.beatAt > busyBeat
	if m.beatAt = carried; next != nil {
		next.test(busy)
	}
}

// suspectAll tests the other connections when one is lost, since the cause may
// be at this end: a NAT that forgot one mapping has often forgotten them all.
// It needs m.mu.
func (m *Manager) suspectAll() {
	m.courier.Suspect()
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
	m.courier.Suspect()
	m.step(nil)
}

// networkChanged is given the addresses that this machine has lost, if known.
func (m *Manager) networkChanged(lost []netip.Addr, network courier.Network) {
	m.direct.NetworkChanged()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return
	}
	m.budget.Renew()
	for _, r := range m.routes {
		r.redial(AfterNetworkChange)
		switch s := r.session; {
		case s == nil:
			if r.abandon != nil && time.Since(r.dialled) > pingAfter {
				r.abandon()
			}
		case slices.Contains(lost, localIP(s.conn)):
			s.fail(errMoved)
		default:
			s.probe()
		}
	}
	for _, l := range m.lines {
		l.closeSocket() // It is bound to the source address that it began with.
	}
	m.courier.NetworkChanged(network)
	m.step(nil)
}

func localIP(conn net.Conn) netip.Addr {
	if tcp, ok := conn.LocalAddr().(*net.TCPAddr); ok {
		return tcp.AddrPort().Addr().Unmap().WithZone("")
	}
	return netip.Addr{}
}
