package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
)

// Only a peer's latest statement shows what it holds. That it wrote an edit shows nothing: its disk may have
// been put back, or the edit may come from a backup or a copy of its folder that it never saw.

// mustSayJoined reports whether this device has joined, and its tips do not show that. Like its peers it goes by number,
// since no statement may depend on reading a spine, which can have rotted.
func (r *Replica) mustSayJoined() bool {
	admission := r.trust.Self().Admission
	return r.state.Joining == nil && admission.Version == format.Version && r.local.Graph.Top(admission.Author) < admission.Seq
}

// lacksOwnAdmission reports whether this device has ended joining without the history that led to its admission.
func (r *Replica) lacksOwnAdmission() bool {
	admission := r.trust.Self().Admission
	if r.checkpoints.SpineHasRot() && admission.Seq <= r.local.Graph.Floor(admission.Author) {
		return false // Each read asks, and only the spine could tell it from another branch's revision.
	}
	return r.state.Joining == nil && admission.Version == format.Version && !r.local.Graph.Holds(admission.Ref())
}

// showJoined has such a device sign an empty hand-over, which reaches peers as any revision does.
func (r *Replica) showJoined() {
	if r.lacksOwnAdmission() && r.local.Graph.Top(r.local.ID) == 0 && !r.HandingOver() && !r.IsRestored() && r.writable() == nil {
		err := r.shareKeys(false) // Upkeep puts grants off during a transfer, and the device may be locked before that ends.
		if err == nil {
			err = (&rejoining{Replica: r}).announce()
		}
		r.tx.Fail(err)
	}
}

// gaveUpOnSponsor reports whether this device lacks edits that its sponsor had, which is silent and still paired.
// A sponsor that has answered with less has been restored, and what it had is gone.
func (r *Replica) gaveUpOnSponsor() bool {
	p := r.peers.Get(r.trust.Self().Admission.Author)
	return p != nil && r.lacksOwnAdmission() && (p.Echoed == 0 || r.local.Since(p.Arrived) >= peers.SponsorWait && !r.isLevelWith(p))
}

// Reached reports whether a peer has said that it holds a frontier, and wants no
// chunk that this device could give it.
func (r *Replica) Reached(id format.DeviceID, frontier []format.Ref) bool {
	p := r.peers.Get(id)
	unreached := func(t format.Ref) bool { return !r.local.Graph.Cover(t.Author, p.Frontier, history.Likely).HasRef(t) }
	return p != nil && !p.Stated.Restored && !slices.ContainsFunc(frontier, unreached) && !slices.ContainsFunc(p.Wants, r.HoldsChunk)
}

// LacksParts reports whether a peer's statement has a gap or a hole, so that it holds less than its tips say.
func (r *Replica) LacksParts(id format.DeviceID) bool {
	p := r.peers.Get(id)
	return p == nil || p.HasGap() || len(p.Stated.Holes) > 0
}

// AwaitsSponsor reports whether a newcomer lacks chunks that it has room for, and that its sponsor is known to hold,
// or has given up waiting for that device's history.
func (r *Replica) AwaitsSponsor() bool {
	p := r.peers.Get(r.trust.Self().Admission.Author)
	if p == nil || r.gaveUpOnSponsor() {
		return p != nil
	}
	return r.chunksToCome() > 0 && !r.WaitsForRoom() && r.HasChunksFor(p) && (!p.HasGap() || p.Lacks.Whole)
}

// aloneWithOthersUnder reports whether a checkpoint includes a stored edit that no peer holds, and that this
// folder wrote under an earlier identity or has handed over.
func (r *Replica) aloneWithOthersUnder(k *checkpoint.Checkpoint) bool {
	var tips []format.Ref
	for _, p := range r.peers.That(r.peers.Vouches) {
		tips = append(tips, p.Frontier...)
	}
	brought, _ := r.HandedOver(r.local.ID)
	ours := func(n *history.Node) bool {
		return n.Local || slices.ContainsFunc(brought, func(b format.Brought) bool { return b.Author == n.Author })
	}
	set, vouched := r.checkpoints.SetOf(k), r.local.Graph.Under(tips)
	return slices.ContainsFunc(r.local.Graph.Log(), func(n *history.Node) bool {
		return n.Author != r.local.ID && n.Kind.HasValues() && ours(n) && set.Has(n.Ref) && !vouched.Has(n.Ref)
	})
}
