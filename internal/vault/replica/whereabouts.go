package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/vault/editions"
	"keystead.example/keystead/internal/vault/trust"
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
	MayUse func(*Peer) bool
	// Stated reports whether Replaced is the act that a peer has last confirmed. Only a replaced list's last edition has it.
	Stated func(*Peer) bool
}

// EarlierLists returns the lists on which a peer may be. They hold until the roster
// changes, or until outdated reports that a peer has stated one that was left out.
func (r *Replica) EarlierLists() (earlier []EarlierList, outdated func() bool) {
	acts := r.trust.ServerActs()
	inForce, _ := r.trust.PinnedLists(1)
	if inForce == nil {
		return nil, func() bool { return false }
	}
	add := func(e *editions.Series, count int, replaced *format.Revision, mayFollow func(*Peer) bool) {
		for i, edition := range e.Kept[:count] {
			mayUse := func(p *Peer) bool { return mayFollow(p) && r.editions.MayBeOn(p, e, i) }
			earlier = append(earlier, EarlierList{List: edition.List, Replaced: replaced, MayUse: mayUse})
		}
	}
	current := r.editions.Current()
	add(current, len(current.Kept)-1, nil, func(*Peer) bool { return true })
	stated, leftOut := r.statedLists(), map[*format.Revision]bool{}
	acts = acts[slices.Index(acts, inForce[0])+1:]
	turn := r.visitTurn(len(acts))
	for i, act := range acts {
		visited := i < editions.RecentLists || (i-editions.RecentLists)/olderPerVisit == turn
		if !visited && !r.peers.Any(func(p *Peer) bool { return stated(p) == act }) {
			leftOut[act] = true
			continue
		}
		if pinned, err := serverlist.ParseWritten(act.Raw.Body); err == nil {
			e := r.editions.For(act.Hash, pinned, current.Former)
			add(e, len(e.Kept), act, func(p *Peer) bool {
				return !r.peers.Confirmed(p, inForce[0]) && (stated(p) == act || !r.peers.Confirmed(p, act) && i < editions.RecentLists)
			})
			last := &earlier[len(earlier)-1]
			last.Visited, last.Stated = visited, func(p *Peer) bool { return stated(p) == act }
		}
	}
	return earlier, func() bool {
		return len(leftOut) > 0 && (r.visitTurn(len(acts)) != turn || r.peers.Any(func(p *Peer) bool { return leftOut[stated(p)] }))
	}
}

// HasChangedServers reports whether there is an earlier list on which a peer could be.
func (r *Replica) HasChangedServers() bool { return len(r.trust.Roster().Of(format.Servers)) > 1 }

// visitTurn returns which of the older lists are now visited, of so many earlier ones.
func (r *Replica) visitTurn(earlier int) int {
	turns := max(earlier-editions.RecentLists+olderPerVisit-1, olderPerVisit) / olderPerVisit
	return int(max(r.local.Wall, 0) / homeVisitEvery.Milliseconds() % int64(turns))
}

// ListsAfter returns what leads a device that was restored to the time of one list to the present one: the later
// lists, and who has signed them. A head has little room, so if they are too large it returns nil.
func (r *Replica) ListsAfter(list *format.Revision) (acts []*format.Revision) {
	known := func(a *format.Revision) bool {
		return trust.ByArrival(r.trust.Get(a.Hash), r.trust.Get(list.Hash)) <= 0 || slices.Contains(acts, a)
	}
	acts = r.trust.Roster().ChainSince(r.trust.Self(), known)
	for _, a := range r.trust.ServerActs() {
		if !known(a) {
			acts = append(append(acts, r.trust.Roster().ChainSince(r.trust.Roster().Get(a.Author), known)...), a)
		}
	}
	if len(Within(acts, trust.ActSize, UrgentLimit)) < len(acts) {
		return nil
	}
	return acts
}

// HeadActs returns the urgent acts for every peer, and some more if a head has room for both.
// With few, it has only the latest of the urgent ones.
func (r *Replica) HeadActs(more []*format.Revision, few bool) []*format.Revision {
	chainRoom, room := chainLimit, UrgentLimit
	if few {
		chainRoom, room = fewActs, fewActs
	}
	urgent := r.urgentActs(r.peers.All(), chainRoom, room)
	if more == nil || r.trust.Introduction() != nil {
		return urgent
	}
	all := slices.Concat(urgent, slices.DeleteFunc(slices.Clone(more), func(a *format.Revision) bool { return slices.Contains(urgent, a) }))
	if len(Within(all, trust.ActSize, UrgentLimit)) < len(all) {
		return urgent
	}
	stored := make([]*trust.Act, len(all))
	for i, a := range all {
		stored[i] = r.trust.Get(a.Hash)
	}
	return trust.RevisionsOf(trust.InSendingOrder(stored))
}

// statedLists is StatedList with a memory, since paths are chosen at every step.
func (r *Replica) statedLists() func(*Peer) *format.Revision {
	type answer struct {
		stated  *format.SignedStatement
		changes uint64
		act     *format.Revision
	}
	answers := map[*Peer]answer{}
	return func(p *Peer) *format.Revision {
		if a := answers[p]; a.stated != p.Stated || a.changes != r.changes {
			answers[p] = answer{p.Stated, r.changes, r.editions.StatedList(p)}
		}
		return answers[p].act
	}
}
