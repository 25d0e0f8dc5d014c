package replica

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// A whole disk that was put back can pair a device before it notices. That device has only what this one gave it, and
// nothing in the store tells it from one that was paired just before the copy was made. So a pairing is in doubt
// until this device has read its mailboxes and found no later deposit of its own, or an earlier peer has stored it.

// trustPairings ends the doubt about all pairings so far, unless a rollback is known.
func (r *Replica) trustPairings() {
	if !r.IsRestored() {
		r.state.Trusted = r.state.Pos
	}
}

// trustPairingOf ends the doubt about a peer that has a statement or a revision which this device has forgotten.
func (r *Replica) trustPairingOf(p *Peer) {
	r.state.Trusted = max(r.state.Trusted, r.doubtedPairing(p).pos)
}

// doubtedPairing returns the doubted admission from which a peer descends. It is empty if there is none.
func (r *Replica) doubtedPairing(p *Peer) act {
	m := p.Member
	for range r.roster.Members { // The founder admits itself.
		a, n := r.acts[m.Admission.Hash], r.local.Graph.Get(m.Admission.Hash)
		if a != nil && a.pos > r.state.Trusted && n != nil && n.Local && a.Kind == format.Admit && a.Author != r.roster.Paper.ID && !isRenewal(a.Revision) {
			return *a
		}
		if m = r.sourceOf(m); m == nil {
			break
		}
	}
	return act{}
}

// withoutLatePaired leaves out the peers that are in doubt. The earliest always stays, or there would be nobody to wait for.
func (r *Replica) withoutLatePaired(peers []*Peer) (sure []*Peer) {
	slices.SortStableFunc(peers, func(p, q *Peer) int { return cmp.Compare(r.doubtedPairing(p).pos, r.doubtedPairing(q).pos) })
	for _, p := range peers {
		a := r.doubtedPairing(p)
		// An earlier peer had nothing more for this device after that pairing, or its folder is the one that was paired.
		clears := func(q *Peer) bool {
			return r.Confirmed(q, a.Revision) && !r.MustFetchFrom(q) || slices.Contains(a.Op.Was, q.ID)
		}
		if a.pos == r.doubtedPairing(peers[0]).pos || slices.ContainsFunc(sure, clears) {
			sure = append(sure, p)
		}
	}
	return sure
}
