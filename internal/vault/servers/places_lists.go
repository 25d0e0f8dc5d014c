package servers

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/peers"
)

// Older lists take turns to be visited, so many at a time.
const olderPerVisit = 8

// EarlierList is a list, or an edition of one, that the vault has moved on from.
type EarlierList struct {
	*serverlist.List
	// Replaced is the act that set it, if the owner has since set another. Otherwise it is an edition of the list in force.
	Replaced *format.Revision
	// Visited says that it is worth a look now and then, for a device that was restored to its time.
	Visited bool
	// MayUse reports whether a peer may still be on it.
	MayUse func(*peers.Peer) bool
	// Stated reports whether Replaced is the act that a peer has last confirmed. Only a replaced list's last edition has it.
	Stated func(*peers.Peer) bool
	// Since returns the earliest serial of its list that a peer may be on. Anchored reports whether this is not the latest
	// edition, and all since that serial have had anchors.
	Since    func(*peers.Peer) uint64
	Anchored func(*peers.Peer) bool

	// leftAt is when its successor was set or came. If that is an act, leftPos is its position in this device's log.
	leftAt  int64
	leftPos uint64
}

// MayHold reports whether it may have been in use late enough to have a deposit of some earlier keys.
func (l EarlierList) MayHold(a *Abandoned) bool {
	return l.leftPos > a.Pos || l.leftAt > a.At-wire.Retention.Milliseconds()
}

// EarlierLists returns the lists on which a peer may be. They hold until the roster
// changes, or until outdated reports that a peer has stated one that was left out.
func (pl *Places) EarlierLists() (earlier []EarlierList, outdated func() bool) {
	acts := pl.trust.ServerActs()
	inForce, _ := pl.trust.PinnedLists(1)
	if inForce == nil {
		return nil, func() bool { return false }
	}
	stated := pl.statedLists()
	add := func(e *Series, count int, replaced *format.Revision, mayFollow func(*peers.Peer) bool) {
		latest := e.Kept[len(e.Kept)-1].List
		since := earliestSerial(cmp.Or(replaced, inForce[0]), latest, stated)
		from, anchored := latest.AnchoredFrom()
		for i, edition := range e.Kept[:count] {
			mayUse := func(p *peers.Peer) bool { return mayFollow(p) && pl.editions.MayBeOn(p, e, i) }
			list := EarlierList{List: edition.List, Replaced: replaced, MayUse: mayUse, Since: since}
			list.Anchored = func(p *peers.Peer) bool { return anchored && edition.List != latest && since(p) >= from }
			if i < len(e.Kept)-1 && (replaced == nil || pl.trust.Roster().Counts(replaced)) {
				list.leftAt = pl.editions.LeftAt(edition)
			}
			earlier = append(earlier, list)
		}
	}
	current := pl.editions.Current()
	add(current, len(current.Kept)-1, nil, func(*peers.Peer) bool { return true })
	leftOut := map[*format.Revision]bool{}
	successors := acts[slices.Index(acts, inForce[0]):]
	acts = successors[1:]
	turn := pl.visitTurn(len(acts))
	voided := slices.DeleteFunc(pl.trust.Roster().Of(format.Servers), pl.trust.Roster().Counts)
	rivals := pl.trust.Roster().Heads(format.Servers, pl.trust.Roster().Counts)
	mayHaveTaken := func(p *peers.Peer, act *format.Revision) bool {
		lacksBoth := !pl.peers.Confirmed(p, inForce[0]) && !pl.peers.Confirmed(p, act)
		return lacksBoth || slices.Contains(rivals, act) && pl.editions.MayRankOtherwise(p, rivals)
	}
	for i, act := range slices.Concat(acts, voided) {
		// A list that a removal has voided may be a thief's, so it is used only to fetch back a peer that has stated it.
		void := i >= len(acts)
		visited := !void && (i < RecentLists || (i-RecentLists)/olderPerVisit == turn)
		if !visited && !pl.peers.Any(func(p *peers.Peer) bool { return stated(p) == act }) {
			leftOut[act] = true
			continue
		}
		if pinned, err := serverlist.ParseWritten(act.Raw.Body); err == nil {
			e := pl.editions.For(act.Hash, pinned, current.Former)
			add(e, len(e.Kept), act, func(p *peers.Peer) bool {
				return stated(p) == act || !void && i < RecentLists && mayHaveTaken(p, act)
			})
			last := &earlier[len(earlier)-1]
			last.Visited, last.Stated = visited, func(p *peers.Peer) bool { return stated(p) == act }
			if !void {
				last.leftAt, last.leftPos = successors[i].Time, pl.trust.Get(successors[i].Hash).Pos
			}
		}
	}
	return earlier, func() bool {
		return len(leftOut) > 0 && (pl.visitTurn(len(acts)) != turn || pl.peers.Any(func(p *peers.Peer) bool { return leftOut[stated(p)] }))
	}
}

// EarliestSerial is EarlierList.Since for the list in force, of which there must be one.
func (pl *Places) EarliestSerial() func(*peers.Peer) uint64 {
	acts, lists := pl.ServerLists(1)
	return earliestSerial(acts[0], lists[0], pl.statedLists())
}

// earliestSerial takes a peer that has not confirmed an act to begin, once it does, with the edition in that.
func earliestSerial(act *format.Revision, list *serverlist.List, stated func(*peers.Peer) *format.Revision) func(*peers.Peer) uint64 {
	return func(p *peers.Peer) uint64 {
		if stated(p) != act {
			return act.Op.Generation
		}
		return max(act.Op.Generation, list.SerialOf(p.Stated.Edition))
	}
}

// KnowsList reports whether a peer has confirmed the act that set the list in force, of which there must be one.
func (pl *Places) KnowsList(p *peers.Peer) bool {
	acts, _ := pl.trust.PinnedLists(1)
	return pl.peers.Confirmed(p, acts[0])
}

// HasChangedServers reports whether there is an earlier list on which a peer could be.
func (pl *Places) HasChangedServers() bool { return len(pl.trust.Roster().Of(format.Servers)) > 1 }

// visitTurn returns which of the older lists are now visited, of so many earlier ones.
func (pl *Places) visitTurn(earlier int) int {
	turns := max(earlier-RecentLists+olderPerVisit-1, olderPerVisit) / olderPerVisit
	return int(max(pl.local.Wall, 0) / homeVisitEvery.Milliseconds() % int64(turns))
}

// statedLists is StatedList with a memory, since paths are chosen at every step.
func (pl *Places) statedLists() func(*peers.Peer) *format.Revision {
	type answer struct {
		stated  *format.SignedStatement
		changes uint64
		act     *format.Revision
	}
	answers := map[*peers.Peer]answer{}
	return func(p *peers.Peer) *format.Revision {
		if a := answers[p]; a.stated != p.Stated || a.changes != pl.local.Changes {
			answers[p] = answer{p.Stated, pl.local.Changes, pl.editions.StatedList(p)}
		}
		return answers[p].act
	}
}
