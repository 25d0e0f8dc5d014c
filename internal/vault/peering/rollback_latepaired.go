package peering

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// A whole disk that was put back can pair a device before it notices. That device has only what this one gave it, and
// nothing in the store tells it from one that was paired just before the copy was made. So a pairing is in doubt
// until this device has read its mailboxes and found no later deposit of its own, or an earlier peer has stored it.

// TrustPairings ends the doubt about all pairings so far, unless a rollback is known.
func (rb *Rollback) TrustPairings() {
	if !rb.local.IsRestored() {
		rb.state.Trusted = rb.local.Pos
	}
}

// trustPairingOf ends the doubt about a peer that has a statement or a revision which this device has forgotten.
func (rb *Rollback) trustPairingOf(p *peers.Peer) {
	rb.state.Trusted = max(rb.state.Trusted, rb.doubtedPairing(p).Pos)
}

// doubtedPairing returns the doubted admission from which a peer descends. It is empty if there is none.
func (rb *Rollback) doubtedPairing(p *peers.Peer) trust.Act {
	m := p.Member
	for range rb.trust.Roster().Members { // The founder admits itself.
		a, n := rb.trust.Get(m.Admission.Hash), rb.local.Graph.Get(m.Admission.Hash)
		if a != nil && a.Pos > rb.state.Trusted && n != nil && n.Local && a.Kind == format.Admit && a.Author != rb.trust.Roster().Paper.ID && !trust.IsRenewal(a.Revision) {
			return *a
		}
		if m = rb.trust.SourceOf(m); m == nil {
			break
		}
	}
	return trust.Act{}
}

// Sources returns the peers that can refill this restored device: those that may hold its past, and are not in doubt.
// The earliest always stays, or there would be nobody to wait for.
func (rb *Rollback) Sources() (sure []*peers.Peer) {
	some := rb.peers.That(rb.mayHoldPast)
	slices.SortStableFunc(some, func(p, q *peers.Peer) int { return cmp.Compare(rb.doubtedPairing(p).Pos, rb.doubtedPairing(q).Pos) })
	for _, p := range some {
		a := rb.doubtedPairing(p)
		// An earlier peer had nothing more for this device after that pairing, or its folder is the one that was paired.
		clears := func(q *peers.Peer) bool {
			return rb.peers.Confirmed(q, a.Revision) && !rb.contact.MustFetchFrom(q) || slices.Contains(a.Op.Was, q.ID)
		}
		if a.Pos == rb.doubtedPairing(some[0]).Pos || slices.ContainsFunc(sure, clears) {
			sure = append(sure, p)
		}
	}
	return sure
}

// TrustFirstPairings follows the loading of a store.
func (rb *Rollback) TrustFirstPairings() {
	if rb.state.Trusted == 0 {
		// It is opened for the first time, or an earlier release wrote it, so nothing casts doubt on its pairings.
		rb.state.Trusted = rb.local.Pos
	}
}
