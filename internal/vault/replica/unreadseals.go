package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/seals"
)

// A locked thief can sign a seal and withhold its chunks, or make them junk. This file bounds what that costs.

// overdueSeals returns the seals outside the checkpoints that have kept a new one waiting for too long.
func (r *Replica) overdueSeals() []*history.Node {
	return slices.DeleteFunc(r.sealsOutside(r.checkpoints.Active()), func(n *history.Node) bool {
		if r.local.Since(n.Stored) < seals.SealPatience {
			return true
		}
		_, awaited := r.unpack([]*history.Node{n}, r.checkpoints.Applier())
		return awaited == 0 && (r.chunks.HasAll(n.Chunks) || !r.checkpoints.Awaited(n))
	})
}

// scopeWithout returns what a checkpoint stands for that leaves out some seals and unread edits, and all that their signers
// wrote after them. It returns nil if that would be of no use, or would forget what was done to the seals' values.
func (r *Replica) scopeWithout(seals, unread []*history.Node, found recovered) *scope {
	s := &scope{frontier: checkpoint.ParentsOf(r.checkpoints.Active()), makesUp: found.any()}
	var nodes []*history.Node
	for _, n := range r.outside(r.checkpoints.Active()) {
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
	if s.replaying, err = r.beginReplay(slices.Concat(r.checkpoints.Active(), found.snapshots), append(nodes, found.edits...), r.judgeNow()); err != nil || r.checkpoints.Holes().Digest != nil {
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

// missedSeals returns the seals that can be read here, and that some checkpoints have in their sets but have not
// merged. A checkpoint does not wait for a seal that no peer is known to have, and one may have it all the same.
func (r *Replica) missedSeals(checkpoints ...*checkpoint.Checkpoint) (missed []*history.Node) {
	if len(checkpoints) == 0 || !r.trust.BeganOld() {
		return nil
	}
	for _, n := range seals.Among(r.local.Graph.Log()) {
		if r.checkpoints.SetOf(checkpoints...).Has(n.Ref) && r.addsTo(n, checkpoints) {
			missed = append(missed, n)
		}
	}
	return missed
}

// mayBeMissedByPeers reports whether a checkpoint has missed a seal, and no peer uses one that has merged it.
// Peers that have erased to the first say that they hold the seal, and that they lack none of its chunks.
func (r *Replica) mayBeMissedByPeers(seal *history.Node) (missed bool) {
	for _, k := range r.checkpoints.Usable() {
		switch {
		case !r.checkpoints.SetOf(k).Has(seal.Ref):
		case r.addsTo(seal, []*checkpoint.Checkpoint{k}):
			missed = true
		case r.peers.Any(func(p *Peer) bool { return r.checkpoints.Uses(p, k) }):
			return false
		}
	}
	return missed
}

// addsTo reports whether a seal can be read, and has a revision that the summaries of some checkpoints do not name.
func (r *Replica) addsTo(seal *history.Node, checkpoints []*checkpoint.Checkpoint) bool {
	t := r.lineage()
	return slices.ContainsFunc(t.brought[seal.Hash], func(ref format.Ref) bool {
		return !slices.ContainsFunc(checkpoints, func(k *checkpoint.Checkpoint) bool { return t.summaries[k.Hash].Knows(ref) })
	})
}

// sealsAsReadBy changes the inputs for checking a checkpoint, so that they have the seals which its author has merged.
func (r *Replica) sealsAsReadBy(k *checkpoint.Checkpoint, inputs []*checkpoint.Checkpoint, nodes []*history.Node) []*history.Node {
	missed := r.missedSeals(k)
	return slices.DeleteFunc(append(nodes, r.missedSeals(inputs...)...), func(n *history.Node) bool { return slices.Contains(missed, n) })
}

// readMoreSeals reports whether a checkpoint's author has merged a seal that this device could not. That is
// only its author's word.
func (r *Replica) readMoreSeals(k *checkpoint.Checkpoint, ours replaying) bool {
	return ours.old != nil && r.checkpoints.SummaryOf(k).KnowsMoreThan(ours.old.Summary)
}
