package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
)

// A locked thief can sign a seal and withhold its chunks, or make them junk. This file bounds what that costs.

// scopeWithout returns what a checkpoint stands for that leaves out some seals and unread edits, and all that their signers
// wrote after them. It returns nil if that would be of no use, or would forget what was done to the seals' values.
func (r *Replica) scopeWithout(seals, unread []*history.Node, found recovered) *scope {
	s := &scope{frontier: checkpoint.ParentsOf(r.checkpoints.Active()), makesUp: found.any()}
	var nodes []*history.Node
	for _, n := range r.lineage.Outside(r.checkpoints.Active()) {
		switch {
		case r.local.Graph.FollowsAny(n, unread):
		case !r.local.Graph.FollowsAny(n, seals):
			nodes, s.frontier = append(nodes, n), append(s.frontier, n.Ref)
		case n.Kind == format.Edit || n.Kind == format.Checkpoint:
			return nil // Its signer was unlocked, and is waited for like the author of an attachment.
		}
	}
	slices.SortFunc(s.frontier, format.Ref.Compare)
	s.frontier = r.local.Graph.Ends(slices.Compact(s.frontier))
	var err error
	if s.replaying, err = r.beginReplay(slices.Concat(r.checkpoints.Active(), found.snapshots), append(nodes, found.edits...), r.lineage.JudgeNow()); err != nil || r.checkpoints.Holes().Digest != nil {
		return nil
	}
	s.state.Complete()
	covered := r.checkpoints.SetOf(r.checkpoints.Active()...)
	isNewEdit := func(o records.Origin) bool {
		return r.local.Graph.Holds(records.RefOf(o)) && !covered.Has(records.RefOf(o))
	}
	if unread != nil {
		s.state.MissSeal() // The snapshot must remember what has replaced or purged the values that it leaves out.
	}
	// What is left out may be all that calls for a checkpoint, and would call for the next one too.
	useful := r.state.Purge != 0 || s.makesUp || r.needsRepair() && r.checkpoints.Repairs(s.frontier) || r.longEnough() ||
		s.old != nil && s.old.Erasable || unread != nil && r.mustJoin()
	if !useful || s.state.BuildsOnUnknown(isNewEdit) && unread == nil {
		return nil
	}
	return s
}

// readMoreSeals reports whether a checkpoint's author has merged a seal that this device could not. That is
// only its author's word.
func (r *Replica) readMoreSeals(k *checkpoint.Checkpoint, ours replaying) bool {
	return ours.old != nil && r.checkpoints.SummaryOf(k).KnowsMoreThan(ours.old.Summary)
}
