package replica

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/txn"
)

// A removal travels ahead of any backlog, so it can arrive before the tip at which it cuts. Its links mostly prove
// which earlier edits the cut covers. Where they do not reach, holding those edits would bring back old passwords for as
// long as the backlog takes. So those that the device was already showing stay, as provisional, while a peer has
// more to give, which may be the tip or a keep. Meanwhile the device warns, and neither writes a checkpoint nor erases.

// sourceSilence is how long a peer that has more may be silent, before agreeing with another peer matters more.
const sourceSilence = 10 * time.Second

// beginProvisional notes the tips of the devices that have been removed since an earlier roster.
func (r *Replica) beginProvisional(before *membership.Roster) {
	for _, m := range r.trust.Roster().Members {
		if m.Removals == nil || m.ID == r.local.ID || !before.Get(m.ID).Paired() || r.state.Joining != nil {
			continue
		}
		if slices.ContainsFunc(r.local.Graph.Tips(m.ID), r.trust.AwaitsCut) {
			r.checkpoints.SetProvisional(append(r.checkpoints.Provisional(), r.local.Graph.Tips(m.ID)...))
		}
	}
}

// isDecided reports whether a provisional tip need wait no longer: it is kept, or the cut's tip has come or will not.
func (r *Replica) isDecided(provisional format.Ref) bool {
	if !r.trust.AwaitsCut(provisional) {
		return true
	}
	sources := r.peers.That(r.MustFetchFrom)
	silent := !slices.ContainsFunc(sources, func(p *Peer) bool { return r.local.Since(p.Arrived).Abs() < sourceSilence })
	// Two devices that hold the same must show the same.
	level := func(p *Peer) bool { return !r.MustFetchFrom(p) && !r.HasRevisionsFor(p) }
	return len(sources) == 0 || silent && r.peers.Any(level)
}

func (r *Replica) provisionalEnds() bool {
	return slices.ContainsFunc(r.checkpoints.Provisional(), r.isDecided)
}

func (r *Replica) endProvisional() {
	if !r.provisionalEnds() {
		return
	}
	r.checkpoints.SetProvisional(slices.DeleteFunc(r.checkpoints.Provisional(), r.isDecided))
	r.dropRecords()
	r.tx.Mark(txn.Records | txn.Checkpoints)
	r.advanced()
}

// Provisional returns the tips up to which removed devices' edits are shown, although no cut or keep covers them yet.
func (r *Replica) Provisional() []format.Ref { return r.checkpoints.Provisional() }
