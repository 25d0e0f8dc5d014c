package replica

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/vault/trust"
)

// LongSilent reports whether no word of a peer has come for a week.
func (r *Replica) LongSilent(p *Peer) bool { return r.isAbsent(p) }

// Overdue reports whether a peer has been silent for longer than is ordinary, or
// than it promised.
func (r *Replica) Overdue(p *Peer) bool {
	promised := time.Duration(min(p.Stated.Beacon, 1<<20)) * time.Minute
	return r.local.Since(r.silentSince(p)) > staleAfter || promised > 0 && r.local.Since(p.Arrived) > promised*5/2
}

// silentSince returns when a peer last answered this device. One that never has is not given three fresh days because
// this device is new or has new keys: its silence counts from the latest statement of its that is held or echoed.
// Those bear its own clock, so they can only bring the warning forward.
func (r *Replica) silentSince(p *Peer) int64 {
	if p.Echoed != 0 {
		return max(p.Heard, p.Known)
	}
	last, told := p.Admission.Time, p.Stated.Counter != 0
	for _, other := range r.peers {
		if row := other.Stated.Row(p.ID); row != nil && other != p {
			last, told = max(last, row.EchoTime), true
		}
	}
	if !told {
		return p.Known
	}
	return min(p.Known, max(last, p.Stated.Time))
}

// NeverSpoke reports whether a peer's pairing was cut short before it said anything, by its sponsor's account and all
// other peers'. A device cannot save an edit until it has fetched the vault, so such a one has no news.
func (r *Replica) NeverSpoke(p *Peer) bool {
	echoes := func(other *Peer) bool { row := other.Stated.Row(p.ID); return row != nil && row.Echo != 0 }
	sponsor := r.peer(p.Admission.Author)
	told := p.Admission.Author == r.local.ID && !r.IsRestored() || sponsor != nil && sponsor.Stated.Row(p.ID) != nil
	return told && !trust.IsRenewal(p.Admission) && p.Stated.Counter == 0 && r.local.Graph.Top(p.ID) == 0 && !slices.ContainsFunc(r.peers, echoes)
}
