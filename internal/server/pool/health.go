package pool

import (
	"net/netip"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

const (
	// inARow is how many rounds retire a server, or restore it. One hang does neither.
	inARow = 3
	// The keeper believes that most servers have failed only after maxDoubted rounds in which leastWitnesses networks still answered.
	// One would not do, since a server beside the keeper answers when their uplink is cut.
	maxDoubted, leastWitnesses = 30, 3
	// forgetAfter is how long a server that fails stays listed, and keeps its age.
	forgetAfter = day
)

// Report is what a probe found.
type Report struct {
	// Addrs is what was probed, and Passed those of them that did all that a device needs.
	Addrs, Passed []string
	// Fault says what is wrong at the first address, which alone decides whether the server is in service.
	Fault string
	// Notes are faults that a device can get round.
	Notes   []string
	Network string
	Took    time.Duration
}

// NetworkOf names the network of a public address.
func NetworkOf(addr netip.Addr) string {
	bits := 32
	if addr = addr.Unmap(); addr.Is4() {
		bits = 16
	}
	return netip.PrefixFrom(addr, bits).Masked().String()
}

// Observe takes one round of probes. It reports false if the fault seems to be the keeper's own, and then counts nothing.
func (p *Pool) Observe(reports map[wire.Key]Report, now time.Time) (believed bool) {
	var probed []*Member
	var serving, failing int
	witnesses := map[string]bool{}
	for _, m := range p.Members {
		r, ok := reports[m.Key]
		if !ok || !slices.Equal(r.Addrs, m.Addrs) { // It has joined or moved meanwhile.
			continue
		}
		if probed, m.Last = append(probed, m), r; r.Fault == "" {
			witnesses[r.Network] = true
		}
		if m.serves() {
			if serving++; r.Fault != "" {
				failing++
			}
		}
	}
	if len(witnesses) == 0 {
		p.Doubted = 0
		return probed == nil
	}
	mostFail := 2*failing > serving
	if p.Doubted++; !mostFail || len(witnesses) < leastWitnesses {
		p.Doubted = 0
	}
	believed = !mostFail || p.Doubted > maxDoubted
	for _, m := range probed {
		if believed || m.Last.Fault == "" { // A pass is no fault of the keeper's.
			m.take(m.Last)
		}
		if m.Passes >= inARow {
			m.Retired = time.Time{}
		}
	}
	if believed {
		p.retire(probed, now)
	}
	return believed
}

func (p *Pool) retire(probed []*Member, now time.Time) {
	for _, m := range slices.Backward(probed) { // The oldest is the one to keep, if one must be.
		if m.Failures >= inARow && m.Retired.IsZero() && !p.isLast(m) {
			m.Retired = now
		}
	}
	p.Members = slices.DeleteFunc(p.Members, func(m *Member) bool {
		gone := !m.Retired.IsZero() && m.Failures >= inARow && now.Sub(m.Retired) >= forgetAfter
		return gone || !m.Draining.IsZero() && now.Sub(m.Draining) >= wire.Retention
	})
}

// isLast reports whether a role would have no server without m.
func (p *Pool) isLast(m *Member) bool {
	return m.serves() && slices.ContainsFunc(m.Roles, func(role wire.Role) bool {
		return !slices.ContainsFunc(p.Members, func(other *Member) bool { return other != m && other.serves() && other.has(role) })
	})
}

func (m *Member) take(r Report) {
	if m.Last = r; r.Fault != "" {
		m.Failures, m.Passes = m.Failures+1, 0
		return
	}
	m.Failures, m.Passes, m.Network = 0, m.Passes+1, r.Network
	others := map[string]int{}
	for _, addr := range m.Addrs[1:] {
		if slices.Contains(r.Passed, addr) {
			others[addr] = 0
		} else if failures, known := m.Others[addr]; known && failures+1 < inARow {
			others[addr] = failures + 1
		}
	}
	m.Others = others
}

// proved returns the addresses to list.
func (m *Member) proved() []string {
	return slices.DeleteFunc(slices.Clone(m.Addrs), func(addr string) bool {
		_, known := m.Others[addr]
		return !known && addr != m.Addrs[0]
	})
}
