package servers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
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

// mayBeOn reports whether a peer that follows some editions may be on one of them. No time ends that: the peer would
// still count that edition's mailboxes, and take an old slot there for this device's news.
func (e *Series) mayBeOn(p *peers.Peer, i int) bool {
	stated := e.statedBy(p)
	return i == stated || i > stated && e.recent(i)
}

// HasPassedBy reports whether a peer has taken a later edition without knowing of this device. It then keeps up no slot for this one's sake.
func (el *Editions) HasPassedBy(p *peers.Peer) bool {
	acts, _ := el.trust.PinnedLists(1)
	return el.Serial() != 0 && p.Stated.Edition > el.Serial() && p.Stated.Row(el.local.ID) == nil && el.StatedList(p) == acts[0]
}

// LeftAt returns the time of day at which an edition gave way to the next.
func (el *Editions) LeftAt(e Edition) int64 { return el.local.Wall - (el.age() - e.Left) }

// needed returns the editions of a series that a peer may be on, or a removed device may have been. Each is read at every start.
func (el *Editions) needed(e *Series) (kept []Edition) {
	latest, departed := e.latest(), el.departures()
	from, anchored := latest.AnchoredFrom()
	anchored = anchored && !el.peers.Any(func(p *peers.Peer) bool { return latest.SerialOf(p.Stated.Edition) < from })
	for i, k := range e.Kept {
		needed := e.recent(i) || el.peers.Any(func(p *peers.Peer) bool { return e.statedBy(p) == i })
		if anchored { // The latest edition says where each earlier one meets it, so those only help to find a backlog, and fewer will do.
			forgotten := e.recent(i) && !latest.Recalls(k.List)
			needed = k.List == latest || el.peers.Any(func(p *peers.Peer) bool { return e.index(p) == i || forgotten && e.statedBy(p) <= i })
		}
		if needed || slices.ContainsFunc(departed, func(d Departure) bool { return d.mayHaveUsed(e.Act, k.List.Serial, k.List.Serial) }) {
			kept = append(kept, k)
		}
	}
	return kept
}

// NoteStated comes before a peer's statement gives way to the next, which may name an edition that is unknown here.
func (el *Editions) NoteStated(p *peers.Peer) {
	if el.Serial() == 0 || p.Stated.Edition == p.KnownEdition {
		return
	}
	_, anchored := el.Servers().AnchoredFrom()
	if el.current.index(p) >= 0 || anchored && p.Stated.Edition < el.Serial() {
		p.SetKnownEdition(p.Stated.Edition)
	}
}

// statedBy returns the index of the edition that a peer last stated. If that is not kept, the two meet on the last
// that both have had: the one that the peer stated before, or else the oldest that this device has used.
// Serials give no order, as a new key may start lower.
func (e *Series) statedBy(p *peers.Peer) int {
	i := e.index(p)
	if i == len(e.Kept)-1 && handoversOf(e.Kept[i].List) != p.Handovers {
		return 0 // It may be on an earlier key's, which this device skipped.
	}
	if i < 0 {
		i = slices.IndexFunc(e.Kept, func(k Edition) bool { return k.List.Edition() == p.KnownEdition })
	}
	if i < 0 {
		i = slices.IndexFunc(e.Kept, func(k Edition) bool { return !k.Unused })
	}
	return max(i, 0)
}

func (e *Series) latest() *serverlist.List { return e.Kept[len(e.Kept)-1].List }

// index finds the edition that a peer has stated. Two keys may have used one serial, and a peer that
// does not say which is taken to lag. That costs only connections.
func (e *Series) index(p *peers.Peer) int {
	return slices.IndexFunc(e.Kept, func(k Edition) bool {
		return k.List.Edition() == p.Stated.Edition && handoversOf(k.List) >= p.Handovers
	})
}

func (e *Series) recent(i int) bool { return i >= len(e.Kept)-1-RecentLists }
