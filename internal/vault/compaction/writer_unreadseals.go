package compaction

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/old/repair"
	"keystead.example/keystead/internal/vault/records"
)

// A locked thief can sign a seal and withhold its chunks, or make them junk. This file bounds what that costs.

// scopeWithout returns what a checkpoint stands for that leaves out some seals and unread edits, and all that their signers
// wrote after them. It returns nil if that would be of no use, or would forget what was done to the seals' values.
func (sw *Writer) scopeWithout(seals, unread []*history.Node, found repair.Recovered) *Scope {
	s := &Scope{Frontier: checkpoint.ParentsOf(sw.checkpoints.Active()), makesUp: found.Any(), aroundHoles: sw.goesAroundHoles()}
	leavesOutEdits := unread != nil || s.aroundHoles
	if s.aroundHoles {
		unread = slices.Concat(unread, sw.afterHoles())
	}
	var nodes []*history.Node
	for _, n := range sw.lineage.Outside(sw.checkpoints.Active()) {
		switch {
		case sw.local.Graph.FollowsAny(n, unread):
		case !sw.local.Graph.FollowsAny(n, seals):
			nodes, s.Frontier = append(nodes, n), append(s.Frontier, n.Ref)
		case n.Kind == format.Edit || n.Kind == format.Checkpoint:
			return nil // Its signer was unlocked, and is waited for like the author of an attachment.
		}
	}
	slices.SortFunc(s.Frontier, format.Ref.Compare)
	s.Frontier = sw.local.Graph.Ends(slices.Compact(s.Frontier))
	var err error
	if s.Replayed, err = sw.reader.BeginReplay(slices.Concat(sw.checkpoints.Active(), found.Snapshots), append(nodes, found.Edits...), sw.lineage.JudgeNow()); err != nil || sw.checkpoints.Holes().Digest != nil && !s.aroundHoles {
		return nil
	}
	s.State.Complete()
	covered := sw.checkpoints.SetOf(sw.checkpoints.Active()...)
	isNewEdit := func(o records.Origin) bool {
		return sw.local.Graph.Holds(records.RefOf(o)) && !covered.Has(records.RefOf(o))
	}
	if leavesOutEdits {
		s.State.MissSeal() // The snapshot must remember what has replaced or purged the values that it leaves out.
	}
	// What is left out may be all that calls for a checkpoint, and would call for the next one too.
	useful := sw.local.Purge != 0 || s.makesUp || sw.basis.NeedsRepair() && sw.checkpoints.Repairs(s.Frontier) || sw.LongEnough() ||
		s.Old != nil && s.Old.Erasable || unread != nil && sw.mustJoin()
	if !useful || s.State.BuildsOnUnknown(isNewEdit) && !leavesOutEdits {
		return nil
	}
	return s
}
