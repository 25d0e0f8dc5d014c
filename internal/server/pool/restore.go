package pool

import (
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

// CatchUp makes the members those of an edition that is later than the pool's history, as after a restore. SetCharter must follow.
// The next edition would otherwise undo all that has happened since, and end for good each anchor that the history does not know.
// A server that the history lacks starts its probation again, since no edition says how old it is.
func (p *Pool) CatchUp(latest *serverlist.List, now time.Time) {
	p.followClock(now)
	before := Pool{Members: p.Members}
	p.Members = nil
	for _, role := range []wire.Role{wire.Mailbox, wire.Relay} {
		for _, s := range latest.Servers(role) {
			t, retiring := latest.Traits(role, s.Key), slices.Contains(latest.Retiring, s.Key)
			if retiring && t.Anchor.To != 0 && t.Until == 0 { // Such an entry outlasts its server, which may have lied.
				continue
			}
			if slices.Contains(p.banned, s.Key) || slices.Contains(p.Convicted, s.Key) {
				continue
			}
			m := p.Find(s.Key)
			if m == nil {
				m = memberOf(s, t, retiring, now)
				if old := before.Find(s.Key); old != nil && old.has(role) {
					m.Joined, m.Time, m.Size, m.Release = old.Joined, old.Time, old.Size, old.Release
				}
				p.Members = append(p.Members, m)
			}
			m.Roles, m.Can = append(m.Roles, role), t.Can // A relay can do all that its mailbox can.
		}
	}
	slices.SortStableFunc(p.Members, func(a, b *Member) int { return a.Joined.Compare(b.Joined) })
}

// memberOf returns what an edition says of a server in any role. Its next registration and probe bring the rest.
func memberOf(s wire.Server, t serverlist.Traits, retiring bool, now time.Time) *Member {
	m := &Member{Joined: now, Network: t.Network, Others: map[string]int{}, Registration: Registration{
		Key: s.Key, Addrs: append([]string{s.Addr}, strings.Fields(s.Also)...), Operator: s.Operator, Vouch: t.Vouch,
		Size: min(max(int(t.Weight)/unit, 1), MaxSize),
	}}
	for _, addr := range m.Addrs[1:] {
		m.Others[addr] = 0
	}
	if t.Until != 0 {
		m.Draining = time.Unix(t.Until, 0).Add(-wire.Retention)
	} else if retiring {
		m.Retired = now
	}
	return m
}
