package letters

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// UrgentActs returns what some readers must learn before all else: who this device
// is, and who has been removed.
func (of *Offers) UrgentActs(readers []*peers.Peer) []*format.Revision {
	return of.urgentActs(readers, chainLimit, UrgentLimit)
}

// urgentActs is UrgentActs with so much room for this device's admissions, and for removals.
func (of *Offers) urgentActs(readers []*peers.Peer, chainRoom, room int) []*format.Revision {
	chosen := map[*format.Revision]bool{}
	known := func(a *format.Revision) bool {
		return chosen[a] || !slices.ContainsFunc(readers, func(p *peers.Peer) bool { return p.MayLackUs() || !of.seemsToHave(p, a) })
	}
	var acts []*trust.Act
	choose := func(more []*format.Revision) {
		for _, a := range more {
			acts, chosen[a] = append(acts, of.trust.Get(a.Hash)), true
		}
	}
	rolls := Within(slices.DeleteFunc(of.trust.Roster().Rolls(), known), trust.ActSize, chainRoom)
	for _, a := range rolls {
		chainRoom -= trust.ActSize(a)
	}
	choose(rolls)
	if slices.ContainsFunc(readers, func(p *peers.Peer) bool { return p.MayLackUs() || p.Stated.Row(of.local.ID) == nil }) {
		chain, _ := of.trust.ChainEnd(of.trust.Self(), known, chainRoom)
		choose(chain)
	}
	for _, a := range of.trust.LatestFirst(slices.DeleteFunc(of.trust.Roster().Of(format.Remove), known)) {
		// A reader must know the signer to check a removal.
		chain, size := of.trust.ChainEnd(of.trust.Roster().Get(a.Author), known, room-trust.ActSize(a))
		if room -= size + trust.ActSize(a); room < 0 {
			break
		}
		choose(append(chain, a))
	}
	if of.trust.Introduction() != nil {
		return trust.RevisionsOf(acts) // Their positions are not in order yet.
	}
	return trust.RevisionsOf(trust.InSendingOrder(acts))
}

// seemsToHave reports whether a peer can do without an act. A newcomer has no history yet by which to tell, so it goes by numbers.
func (of *Offers) seemsToHave(p *peers.Peer, a *format.Revision) bool {
	byNumber := of.local.Joining != nil && a.Version == format.Version && history.TopOf(p.Frontier, a.Author) >= a.Seq
	return byNumber || of.peers.Confirmed(p, a) || p.Lists(a.Hash)
}

// isKnownToAllBut reports whether every other peer has confirmed an act.
func (of *Offers) isKnownToAllBut(id format.DeviceID, a *format.Revision) bool {
	return !of.peers.Any(func(p *peers.Peer) bool { return p.ID != id && !of.peers.Confirmed(p, a) })
}

// ListsAfter returns what leads a device that was restored to the time of one list to the present one: the later
// lists, and who has signed them. A head has little room, so if they are too large it returns nil.
func (of *Offers) ListsAfter(list *format.Revision) (acts []*format.Revision) {
	known := func(a *format.Revision) bool {
		return trust.ByArrival(of.trust.Get(a.Hash), of.trust.Get(list.Hash)) <= 0 || slices.Contains(acts, a)
	}
	acts = of.trust.Roster().ChainSince(of.trust.Self(), known)
	for _, a := range of.trust.ServerActs() {
		if !known(a) {
			acts = append(append(acts, of.trust.Roster().ChainSince(of.trust.Roster().Get(a.Author), known)...), a)
		}
	}
	if len(Within(acts, trust.ActSize, UrgentLimit)) < len(acts) {
		return nil
	}
	return acts
}

// HeadActs returns the urgent acts for every peer, and some more if a head has room for both.
// With few, it has only the latest of the urgent ones.
func (of *Offers) HeadActs(more []*format.Revision, few bool) []*format.Revision {
	chainRoom, room := chainLimit, UrgentLimit
	if few {
		chainRoom, room = fewActs, fewActs
	}
	urgent := of.urgentActs(of.peers.All(), chainRoom, room)
	if more == nil || of.trust.Introduction() != nil {
		return urgent
	}
	all := slices.Concat(urgent, slices.DeleteFunc(slices.Clone(more), func(a *format.Revision) bool { return slices.Contains(urgent, a) }))
	if len(Within(all, trust.ActSize, UrgentLimit)) < len(all) {
		return urgent
	}
	stored := make([]*trust.Act, len(all))
	for i, a := range all {
		stored[i] = of.trust.Get(a.Hash)
	}
	return trust.RevisionsOf(trust.InSendingOrder(stored))
}
