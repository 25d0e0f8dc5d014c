package replica

import (
	"time"

	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// LongSilent reports whether no word of a peer has come for a week.
func (r *Replica) LongSilent(p *Peer) bool { return r.peers.IsAbsent(p) }

// Overdue reports whether a peer has been silent for longer than is ordinary, or
// than it promised.
func (r *Replica) Overdue(p *Peer) bool {
	promised := time.Duration(min(p.Stated.Beacon, 1<<20)) * time.Minute
	return r.local.Since(r.peers.SilentSince(p)) > peers.StaleAfter || promised > 0 && r.local.Since(p.Arrived) > promised*5/2
}

// NeverSpoke reports whether a peer's pairing was cut short before it said anything, by its sponsor's account and all
// other peers'. A device cannot save an edit until it has fetched the vault, so such a one has no news.
func (r *Replica) NeverSpoke(p *Peer) bool {
	echoes := func(other *Peer) bool { row := other.Stated.Row(p.ID); return row != nil && row.Echo != 0 }
	sponsor := r.peers.Get(p.Admission.Author)
	told := p.Admission.Author == r.local.ID && !r.IsRestored() || sponsor != nil && sponsor.Stated.Row(p.ID) != nil
	return told && !trust.IsRenewal(p.Admission) && p.Stated.Counter == 0 && r.local.Graph.Top(p.ID) == 0 && !r.peers.Any(echoes)
}
