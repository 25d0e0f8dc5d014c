package pool

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	// anchorGrace is how long an anchor may be retired and stay one. A mailbox can be one only once, and vaults do without one of three.
	anchorGrace = time.Hour
	// leastForAnchors is one more than the mailboxes that each vault uses.
	leastForAnchors = 7
	// Each group has a twelfth of the mailboxes, so a quarter are anchors. maxInGroup leaves the list room for their successors.
	mailboxesPerAnchor, maxInGroup = 4 * serverlist.AnchorGroups, 16
)

// keepAnchors carries every anchor, past and present, from last into next, and ends those that are no longer fit.
func (p *Pool) keepAnchors(last, next *serverlist.List, now time.Time) {
	for _, s := range last.Mailboxes {
		anchor := last.Traits(wire.Mailbox, s.Key).Anchor
		if anchor.Group == 0 {
			continue
		}
		if _, listed := next.Find(wire.Mailbox, s.Key); !listed {
			add(next, wire.Mailbox, serverlist.Listing{Server: wire.Server{Addr: s.Addr, Also: s.Also, Key: s.Key}, Retiring: true})
		}
		t := next.Traits(wire.Mailbox, s.Key)
		t.Anchor = anchor
		next.SetTraits(wire.Mailbox, s.Key, t)
		m := p.Find(s.Key)
		if m == nil || !m.has(wire.Mailbox) || !m.Vouched || !m.Draining.IsZero() || !m.Retired.IsZero() && now.Sub(m.Retired) >= anchorGrace {
			next.EndAnchor(s.Key)
		}
	}
}

// nameAnchors fills the groups from the vouched mailboxes that are past their probation. It replaces no anchor by a better one.
func (p *Pool) nameAnchors(next *serverlist.List, now time.Time) {
	var candidates []*Member
	groupOf, operators := map[string]uint8{}, map[string]bool{}
	inService := 0
	for _, m := range p.Members {
		if !m.has(wire.Mailbox) {
			continue
		}
		if m.serves() {
			inService++
		}
		switch a := next.Traits(wire.Mailbox, m.Key).Anchor; {
		case a.Group != 0 && a.To == 0:
			groupOf[m.Operator], operators[m.Operator] = a.Group, true
		case a.Group == 0 && m.Vouched && m.State(now) == Serving && m.Failures == 0 && slices.Contains(m.Can, serverlist.Editions):
			candidates, operators[m.Operator] = append(candidates, m), true
		}
	}
	counts := next.CountAnchors()
	if len(groupOf) == 0 && (inService < leastForAnchors || len(candidates) < serverlist.AnchorGroups) {
		return
	}
	// A browser that has slept needs a WebSocket to find its way back. Among equals the oldest stays first.
	merit := func(m *Member) int {
		if m.server(m.proved()).HasWebSocket() {
			return MaxSize + m.Size
		}
		return m.Size
	}
	slices.SortStableFunc(candidates, func(a, b *Member) int { return cmp.Compare(merit(b), merit(a)) })
	room := serverlist.MaxAnchors - counts[0] - counts[1] - counts[2] - counts[3]
	// take gives a group the best candidate whose operator suits it.
	take := func(group uint8, suits func(operatorsGroup uint8) bool) {
		i := slices.IndexFunc(candidates, func(m *Member) bool { return suits(groupOf[m.Operator]) })
		if i >= 0 && room > 0 && next.StartAnchor(candidates[i].Key, group) == nil {
			groupOf[candidates[i].Operator] = cmp.Or(groupOf[candidates[i].Operator], group)
			candidates, room = slices.Delete(candidates, i, i+1), room-1
			counts[group]++
		}
	}
	for size := range min(max(inService/mailboxesPerAnchor, 1), maxInGroup) {
		for group := uint8(1); group <= serverlist.AnchorGroups; group++ {
			if counts[group] <= size {
				take(group, func(other uint8) bool { return other == 0 || other == group })
			}
			// An empty group would leave vaults no anchors at all, which is worse than an operator in two.
			if counts[group] <= size && (size == 0 || len(operators) < serverlist.AnchorGroups) {
				take(group, func(uint8) bool { return true })
			}
		}
	}
}

// reserveForAnchors keeps room for the entries that must outlast their servers.
func (p *Pool) reserveForAnchors(next *serverlist.List) {
	p.reservedEntries, p.reservedText = 0, 0
	for _, s := range next.Mailboxes {
		if next.Traits(wire.Mailbox, s.Key).Anchor.Group != 0 {
			p.reservedEntries, p.reservedText = p.reservedEntries+1, p.reservedText+entrySize+len(s.Addr)+len(s.Also)
		}
	}
}
