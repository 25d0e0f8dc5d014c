package paths

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"
)

// An idle device pings one connection at each heartbeat, for about 200 bytes.
// Heartbeats start close together, and slow down while the network proves that
// it keeps idle connections. At the slowest, five connections each get their
// turn within five minutes, after which many NATs forget one.
const (
	minHeartbeat = 20 * time.Second
	maxHeartbeat = 58 * time.Second
)

var errMoved = errors.New("this device's address changed")

// beat pings the connection that has been silent longest.
func (m *Manager) beat() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return
	}
	var quietest *session
	for _, r := range m.wanted {
		if s := r.session; s != nil && (quietest == nil || s.lastHeard().Before(quietest.lastHeard())) {
			quietest = s
		}
	}
	if quietest != nil && time.Since(quietest.lastHeard()) > m.interval/2 {
		quietest.probe()
	}
	m.interval = min(m.interval+m.interval/8, maxHeartbeat)
	m.heartbeat.Reset(m.interval)
}

// quicken needs m.mu.
func (m *Manager) quicken() {
	m.interval = minHeartbeat
	m.heartbeat.Reset(m.interval)
}

// suspectAll tests the other connections when one is lost, since the cause may
// be at this end: a NAT that forgot one mapping has often forgotten them all.
// It needs m.mu.
func (m *Manager) suspectAll(cause error) {
	if errors.Is(cause, errSilent) {
		m.quicken()
	}
	for _, r := range m.wanted {
		if s := r.session; s != nil && time.Since(s.lastHeard()) > pingAfter {
			s.probe()
		}
	}
}

// outageEnded hurries the other paths when the first one has come back, unless
// that one is merely flapping. It needs m.mu.
func (m *Manager) outageEnded(first *route) {
	if time.Since(m.recovered) < spareAfter {
		return
	}
	m.recovered = time.Now()
	for _, r := range m.wanted {
		if r != first {
			r.redial(2 * time.Second)
		}
	}
}

// networkChanged is given the addresses that this machine has lost, if known.
func (m *Manager) networkChanged(lost []netip.Addr) {
	m.direct.NetworkChanged()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return
	}
	m.quicken()
	for _, r := range m.wanted {
		r.redial(firstBackoff)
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
}

func localIP(conn net.Conn) netip.Addr {
	if tcp, ok := conn.LocalAddr().(*net.TCPAddr); ok {
		return tcp.AddrPort().Addr().Unmap().WithZone("")
	}
	return netip.Addr{}
}
