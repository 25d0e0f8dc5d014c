package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/trust"
)

// UrgentActs returns what some readers must learn before all else: who this device
// is, and who has been removed.
func (r *Replica) UrgentActs(readers []*Peer) []*format.Revision {
	return r.urgentActs(readers, chainLimit, UrgentLimit)
}

// urgentActs is UrgentActs with so much room for this device's admissions, and for removals.
func (r *Replica) urgentActs(readers []*Peer, chainRoom, room int) []*format.Revision {
	chosen := map[*format.Revision]bool{}
	known := func(a *format.Revision) bool {
		return chosen[a] || !slices.ContainsFunc(readers, func(p *Peer) bool { return p.Stranger || !r.seemsToHave(p, a) })
	}
	var acts []*trust.Act
	choose := func(more []*format.Revision) {
		for _, a := range more {
			acts, chosen[a] = append(acts, r.trust.Get(a.Hash)), true
		}
	}
	rolls := Within(slices.DeleteFunc(r.trust.Roster().Rolls(), known), trust.ActSize, chainRoom)
	for _, a := range rolls {
		chainRoom -= trust.ActSize(a)
	}
	choose(rolls)
	if slices.ContainsFunc(readers, func(p *Peer) bool { return p.Stranger || p.Stated.Row(r.local.ID) == nil }) {
		chain, _ := r.trust.ChainEnd(r.trust.Self(), known, chainRoom)
		choose(chain)
	}
	for _, a := range r.trust.LatestFirst(slices.DeleteFunc(r.trust.Roster().Of(format.Remove), known)) {
		// A reader must know the signer to check a removal.
		chain, size := r.trust.ChainEnd(r.trust.Roster().Get(a.Author), known, room-trust.ActSize(a))
		if room -= size + trust.ActSize(a); room < 0 {
			break
		}
		choose(append(chain, a))
	}
	if r.trust.Introduction() != nil {
		return trust.RevisionsOf(acts) // Their positions are not in order yet.
	}
	return trust.RevisionsOf(trust.InSendingOrder(acts))
}

// HasAdmission reports whether a letter carries one, which is not yet checked.
func (m *Mail) HasAdmission() bool {
	return slices.ContainsFunc(m.acts, func(a *format.Revision) bool { return a.Kind == format.Admit })
}

// seemsToHave reports whether a peer can do without an act. A newcomer has no history yet by which to tell, so it goes by numbers.
func (r *Replica) seemsToHave(p *Peer, a *format.Revision) bool {
	byNumber := r.Joining() && a.Version == format.Version && history.TopOf(p.Frontier, a.Author) >= a.Seq
	return byNumber || r.peers.Confirmed(p, a) || p.Lists(a.Hash)
}
