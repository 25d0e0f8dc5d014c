package servers

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// A peer that lags is on the list and edition that it last stated, or has since taken a later one from someone
// else. The first stays in use however many came after it. Of the others only the latest do, since a thief or
// a publisher can make any number.
const RecentLists = 3

// StatedList returns the act that is in force for a peer, as far as is known, or nil.
func (el *Editions) StatedList(p *peers.Peer) *format.Revision {
	counts := func(a *format.Revision) bool { return el.peers.Confirmed(p, a) && el.countsFor(p, a) }
	heads := el.trust.Roster().HeadsGiven(format.Servers, counts, func(m *membership.Member) membership.Standing { return el.standingFor(p, m) })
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
func (el *Editions) countsFor(p *peers.Peer, a *format.Revision) bool {
	roster := el.trust.Roster()
	return roster.Counts(a) || el.lacksAny(p, slices.Concat(roster.Against(roster.Get(a.Author)), roster.Rolls()))
}

// standingFor returns a member's standing for a peer, which takes it to be paired until it hears otherwise.
func (el *Editions) standingFor(p *peers.Peer, m *membership.Member) membership.Standing {
	heard := func(act *format.Revision) bool { return el.peers.Confirmed(p, act) }
	if against := el.trust.Roster().Against(m); len(against) > 0 && !slices.ContainsFunc(against, heard) {
		return membership.Paired
	}
	return m.Standing()
}

// MayRankOtherwise reports whether a peer has yet to confirm an act that bears on the order of some lists
// that were set apart. That order goes by their signers' standings.
func (el *Editions) MayRankOtherwise(p *peers.Peer, rivals []*format.Revision) bool {
	roster := el.trust.Roster()
	return p.Stated.Roster != roster.Digest && slices.ContainsFunc(rivals, func(a *format.Revision) bool {
		signer := roster.Get(a.Author)
		return el.lacksAny(p, roster.Against(signer)) || el.lacksAny(p, roster.Chain(signer))
	})
}

func (el *Editions) lacksAny(p *peers.Peer, acts []*format.Revision) bool {
	return slices.ContainsFunc(acts, func(a *format.Revision) bool { return !el.peers.Confirmed(p, a) })
}

// MayBeOn reports whether a peer that follows some editions may be on one of them.
func (el *Editions) MayBeOn(p *peers.Peer, e *Series, i int) bool {
	expired := func(i int) bool {
		return i < len(e.Kept)-1 && time.Duration(el.age()-e.Kept[i].Left)*time.Millisecond > earlierFor
	}
	stated := e.statedBy(p)
	for expired(stated) {
		stated++
	}
	return i == stated || i > stated && e.recent(i)
}

// LeftAt returns the time of day at which an edition gave way to the next.
func (el *Editions) LeftAt(e Edition) int64 { return el.local.Wall - (el.age() - e.Left) }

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
		return k.List.Edition() == p.Stated.Edition && handoversOf(k.List) >= p.Handovers
	})
}

func (e *Series) recent(i int) bool { return i >= len(e.Kept)-1-RecentLists }
