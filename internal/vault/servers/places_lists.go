package servers

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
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
	// MayUse reports whether it is worth connections for a peer. ahead reports whether one has told of edits that have not come.
	MayUse func(p *peers.Peer, ahead func(*peers.Peer) bool) bool
	// Stated reports whether Replaced is the act that a peer has last confirmed. Only a replaced list's last edition has it.
	Stated func(*peers.Peer) bool
	// Since returns the earliest serial of its list that a peer may be on.
	Since func(*peers.Peer) uint64
	// Retired says that a later edition of its list is known.
	Retired bool

	act     *format.Revision
	endedAt int64
	// joins is as in Site. keepsAnchors says that no later edition tells which anchors it had.
	joins        func(*peers.Peer) bool
	keepsAnchors bool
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
			list := EarlierList{List: withLaterAddresses(edition.List, pl.editions.Servers()), Replaced: replaced, Since: since, Retired: edition.List != latest}
			list.act, list.keepsAnchors = cmp.Or(replaced, inForce[0]), !list.Retired || !latest.Recalls(edition.List)
			if list.endedAt = pl.editions.LeftAt(edition); replaced != nil {
				list.endedAt = pl.trust.Get(inForce[0].Hash).Stored
			}
			mayBeOn := func(p *peers.Peer) bool { return mayFollow(p) && e.mayBeOn(p, i) }
			list.joins = func(p *peers.Peer) bool { return mayBeOn(p) && (list.keepsAnchors || !anchored || since(p) < from) }
			list.MayUse = func(p *peers.Peer, ahead func(*peers.Peer) bool) bool {
				// The anchors tell of a peer's edits, but a backlog lies only in the usual mailboxes of its own edition.
				// A newcomer also looks for a peer that it has not heard on the one edition that it knows besides its own.
				return list.joins(p) || mayBeOn(p) && ahead(p) || edition.Unused && !anchored && p.Stated.Counter == 0 && mayFollow(p)
			}
			earlier = append(earlier, list)
		}
	}
	current := pl.editions.Current()
	add(current, len(current.Kept)-1, nil, func(*peers.Peer) bool { return true })
	leftOut := map[*format.Revision]bool{}
	acts = acts[slices.Index(acts, inForce[0])+1:]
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
		// Until this device has a peer's later edition, it cannot tell whether that recalls the anchors of its own.
		if p.Stated.Edition > list.Edition() && p.KnownEdition != 0 {
			return max(act.Op.Generation, list.SerialOf(p.KnownEdition))
		}
		return max(act.Op.Generation, list.SerialOf(p.Stated.Edition))
	}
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
