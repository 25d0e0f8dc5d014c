package editions

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/peering/peers"
)

// A peer that lags is on the list and edition that it last stated, or has since taken a later one from someone
// else. The first stays in use however many came after it. Of the others only the latest do, since a thief or
// a publisher can make any number.
const RecentLists = 3

// StatedList returns the act that is in force for a peer, as far as is known, or nil.
func (el *Lists) StatedList(p *peers.Peer) *format.Revision {
	heads := el.trust.Roster().Heads(format.Servers, func(a *format.Revision) bool { return el.peers.Confirmed(p, a) && el.countsFor(p, a) })
	if len(heads) == 0 { // It has said nothing yet, and was given a list with its welcome.
		admitted := el.trust.Get(p.Admission.Hash)
		heads = el.trust.Roster().Heads(format.Servers, func(a *format.Revision) bool {
			return el.trust.Roster().Counts(a) && admitted != nil && trust.ByArrival(el.trust.Get(a.Hash), admitted) < 0
		})
	}
	if len(heads) == 0 {
		return nil
	}
	return heads[0]
}

// countsFor reports whether a peer takes an act to count. It keeps to one that a removal has voided, until it hears of that.
func (el *Lists) countsFor(p *peers.Peer, a *format.Revision) bool {
	roster := el.trust.Roster()
	unheard := func(act *format.Revision) bool { return !el.peers.Confirmed(p, act) }
	return roster.Counts(a) || slices.ContainsFunc(slices.Concat(roster.Against(roster.Get(a.Author)), roster.Rolls()), unheard)
}

// MayBeOn reports whether a peer that follows some editions may be on one of them.
func (el *Lists) MayBeOn(p *peers.Peer, e *Series, i int) bool {
	expired := func(i int) bool {
		return i < len(e.Kept)-1 && time.Duration(el.age()-e.Kept[i].Left)*time.Millisecond > earlierFor
	}
	stated := e.statedBy(p)
	for expired(stated) {
		stated++
	}
	return i == stated || i > stated && e.recent(i)
}

// statedBy returns the index of the edition that a peer last stated. Serials give no order, as a new key may start
// lower. So one that is not kept counts as the oldest, which the two are the likeliest to have had in common.
func (e *Series) statedBy(p *peers.Peer) int {
	i := max(e.index(p), 0)
	if i == len(e.Kept)-1 && handoversOf(e.Kept[i].List) != p.Handovers {
		return 0 // It may be on an earlier key's, which this device skipped.
	}
	return i
}

// index finds the edition that a peer has stated. Two keys may have used one serial, and a peer that
// does not say which is taken to lag. That costs only connections.
func (e *Series) index(p *peers.Peer) int {
	return slices.IndexFunc(e.Kept, func(k Edition) bool {
		return k.List.Serial == p.Stated.Edition && handoversOf(k.List) >= p.Handovers
	})
}

func (e *Series) recent(i int) bool { return i >= len(e.Kept)-1-RecentLists }
