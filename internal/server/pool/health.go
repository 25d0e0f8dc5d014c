package pool

import (
	"net/netip"
	"slices"
	"time"

	"keystead.example/keystead/internal/host/public"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	// inARow is how many rounds retire a server, or restore it. One hang does neither.
	inARow = 3
	// The keeper believes that most servers have failed only after maxDoubted rounds in which leastWitnesses networks still answered.
	// One would not do, since a server beside the keeper answers when their uplink is cut.
	maxDoubted, leastWitnesses = 30, 3
	// veteranAge is how long a stranger must have served before its silence can weigh against other veterans' answers.
	veteranAge = 7 * day
	// forgetAfter is how long a server that fails stays listed, and keeps its age.
	forgetAfter = day
	// longestGap is the most time between two rounds that counts towards a leaver's week.
	longestGap = time.Hour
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
	if addr = public.Host(addr); addr.Is4() {
		bits = 16
	}
	return netip.PrefixFrom(addr, bits).Masked().String()
}

// jury is some of the members, whose answers in one round say whether the keeper's own network works.
type jury struct {
	serving, failing int
	witnesses        []string // networks that answered, up to leastWitnesses
}

func (j *jury) hear(m *Member) {
	if m.Last.Fault == "" && len(j.witnesses) < leastWitnesses && !slices.Contains(j.witnesses, m.Last.Network) {
		j.witnesses = append(j.witnesses, m.Last.Network)
	}
	if m.serves() {
		if j.serving++; m.Last.Fault != "" {
			j.failing++
		}
	}
}

func (j *jury) mostFail() bool { return 2*j.failing > j.serving }

func (j *jury) clearsTheKeeper() bool { return !j.mostFail() && len(j.witnesses) == leastWitnesses }

// Observe takes one round of probes. It reports false if the fault seems to be the keeper's own, and then counts nothing.
func (p *Pool) Observe(reports map[wire.Key]Report, now time.Time) (believed bool) {
	p.followClock(now)
	var probed []*Member
	var all, vouched, veterans jury
	for _, m := range p.Members {
		r, ok := reports[m.Key]
		if !ok || !slices.Equal(r.Addrs, m.Addrs) { // It has joined or moved meanwhile.
			continue
		}
		probed, m.Last = append(probed, m), r
		if all.hear(m); m.Vouched {
			vouched.hear(m)
		}
		if now.Sub(m.Joined) >= veteranAge {
			veterans.hear(m)
		}
	}
	if len(all.witnesses) == 0 {
		p.Doubted = 0
		return probed == nil
	}
	// Anybody can bring servers that fall silent, but nobody can take the others' answers away.
	inDoubt := all.mostFail() && !vouched.clearsTheKeeper() && !veterans.clearsTheKeeper()
	if p.Doubted++; !inDoubt || len(all.witnesses) < leastWitnesses {
		p.Doubted = 0
	}
	believed = !inDoubt || p.Doubted > maxDoubted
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

// followClock keeps a step of the keeper's clock from shortening a leaver's week, in which it holds edits that were called left.
// A long stop looks the same, and only makes that week longer. Nor may a server's failure lie in the future, where it would never end.
func (p *Pool) followClock(now time.Time) {
	var step time.Duration
	if gap := now.Sub(p.Seen); !p.Seen.IsZero() {
		step = gap - min(max(gap, 0), longestGap)
	}
	p.Seen = now
	for _, m := range p.Members {
		if !m.Draining.IsZero() {
			m.Draining = m.Draining.Add(step)
		}
		if m.Retired.After(now) {
			m.Retired = now
		}
	}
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
