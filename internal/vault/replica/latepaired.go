package replica

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/trust"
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
	r.state.Trusted = max(r.state.Trusted, r.doubtedPairing(p).Pos)
}

// doubtedPairing returns the doubted admission from which a peer descends. It is empty if there is none.
func (r *Replica) doubtedPairing(p *Peer) trust.Act {
	m := p.Member
	for range r.trust.Roster().Members { // The founder admits itself.
		a, n := r.trust.Get(m.Admission.Hash), r.local.Graph.Get(m.Admission.Hash)
		if a != nil && a.Pos > r.state.Trusted && n != nil && n.Local && a.Kind == format.Admit && a.Author != r.trust.Roster().Paper.ID && !trust.IsRenewal(a.Revision) {
			return *a
		}
		if m = r.trust.SourceOf(m); m == nil {
			break
		}
	}
	return trust.Act{}
}

// withoutLatePaired leaves out the peers that are in doubt. The earliest always stays, or there would be nobody to wait for.
func (r *Replica) withoutLatePaired(peers []*Peer) (sure []*Peer) {
	slices.SortStableFunc(peers, func(p, q *Peer) int { return cmp.Compare(r.doubtedPairing(p).Pos, r.doubtedPairing(q).Pos) })
	for _, p := range peers {
		a := r.doubtedPairing(p)
		// An earlier peer had nothing more for this device after that pairing, or its folder is the one that was paired.
		clears := func(q *Peer) bool {
			return r.peers.Confirmed(q, a.Revision) && !r.MustFetchFrom(q) || slices.Contains(a.Op.Was, q.ID)
		}
		if a.Pos == r.doubtedPairing(peers[0]).Pos || slices.ContainsFunc(sure, clears) {
			sure = append(sure, p)
		}
	}
	return sure
}
