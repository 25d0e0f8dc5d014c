package replica

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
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
	var acts []*act
	choose := func(more []*format.Revision) {
		for _, a := range more {
			acts, chosen[a] = append(acts, r.acts[a.Hash]), true
		}
	}
	rolls := Within(slices.DeleteFunc(r.roster.Rolls(), known), ActSize, chainRoom)
	for _, a := range rolls {
		chainRoom -= ActSize(a)
	}
	choose(rolls)
	if slices.ContainsFunc(readers, func(p *Peer) bool { return p.Stranger || p.Stated.Row(r.local.ID) == nil }) {
		chain, _ := r.chainEnd(r.Self(), known, chainRoom)
		choose(chain)
	}
	for _, a := range r.latestFirst(slices.DeleteFunc(r.roster.Of(format.Remove), known)) {
		// A reader must know the signer to check a removal.
		chain, size := r.chainEnd(r.roster.Get(a.Author), known, room-ActSize(a))
		if room -= size + ActSize(a); room < 0 {
			break
		}
		choose(append(chain, a))
	}
	if r.intro != nil {
		return revisionsOf(acts) // Their positions are not in order yet.
	}
	return revisionsOf(inSendingOrder(acts))
}

// HasAdmission reports whether a letter carries one, which is not yet checked.
func (m *Mail) HasAdmission() bool {
	return slices.ContainsFunc(m.acts, func(a *format.Revision) bool { return a.Kind == format.Admit })
}

// seemsToHave reports whether a peer can do without an act. A newcomer has no history yet by which to tell, so it goes by numbers.
func (r *Replica) seemsToHave(p *Peer, a *format.Revision) bool {
	byNumber := r.Joining() && a.Version == format.Version && history.TopOf(p.Frontier, a.Author) >= a.Seq
	return byNumber || r.Confirmed(p, a) || p.Lists(a.Hash)
}

// latestFirst sorts acts by arrival, the latest first. Those of paired signers go before the rest, so
// that a thief's flood does not crowd them out.
func (r *Replica) latestFirst(acts []*format.Revision) []*format.Revision {
	standing := func(a *format.Revision) membership.Standing { return r.roster.Get(a.Author).Standing() }
	slices.SortFunc(acts, func(a, b *format.Revision) int {
		return cmp.Or(cmp.Compare(standing(a), standing(b)), byArrival(r.acts[b.Hash], r.acts[a.Hash]))
	})
	return acts
}

// chainEnd returns the latest of the acts that show why m is a member, oldest first, and their size.
// It goes back as far as acts that are known, or as limit bytes allow.
func (r *Replica) chainEnd(m *membership.Member, known func(*format.Revision) bool, limit int) (chain []*format.Revision, size int) {
	chain = r.roster.ChainSince(m, func(a *format.Revision) bool {
		if known(a) || size+ActSize(a) > limit {
			return true
		}
		size += ActSize(a)
		return false
	})
	return chain, size
}
