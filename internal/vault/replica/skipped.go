package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

// A checkpoint leaves out attachments that were purged, and one by an earlier release also held ones that seemed lost. A
// device that erases to it stops asking for them, and its statement then shows no gap. This file keeps that from
// passing for an acknowledgement, and has such an attachment fetched after all if it comes to apply or turns up.

func (k *checkpoint) names(attachment format.Hash) bool {
	_, named := slices.BinarySearchFunc(k.attachments(), attachment, format.Hash.Compare)
	return named
}

// stillNeeded returns a revision's attachments, less those that an active checkpoint has ended, as after a purge.
func (r *Replica) stillNeeded(n *history.Node) []format.Hash {
	needed := slices.Clone(n.Chunks)
	for _, k := range r.active {
		if r.appliedBy(k).Has(n.Ref) || k.Op.NamesAll && n.Author != r.local.ID && r.setOf(k).Has(n.Ref) {
			needed = slices.DeleteFunc(needed, func(h format.Hash) bool { return !k.names(h) })
		} else if n.Author != r.local.ID && r.setOf(k).Has(n.Ref) && r.merged() {
			// An earlier release may have left out a held one only as lost. The records know whether that was purged or discarded.
			kept := r.records.AttachmentsWithout(func(format.Hash) bool { return false })
			needed = slices.DeleteFunc(needed, func(h format.Hash) bool {
				_, stays := slices.BinarySearchFunc(kept, h, format.Hash.Compare)
				return !stays && !k.names(h)
			})
		}
	}
	return needed
}

// leftOutUnexplained reports whether an earlier release's checkpoint leaves out the attachment of a held edit. Only the
// records say whether that was purged or seemed lost, so a locked device needs a checkpoint that names all.
func (r *Replica) leftOutUnexplained() bool {
	if slices.ContainsFunc(r.active, func(k *checkpoint) bool { return k.Author == r.local.ID && k.Op.NamesAll }) {
		return false // Another would leave out the same.
	}
	return slices.ContainsFunc(r.active, func(k *checkpoint) bool {
		if k.Op.NamesAll {
			return false
		}
		set, applied := r.setOf(k), r.appliedBy(k)
		return slices.ContainsFunc(r.local.Graph.Log(), func(n *history.Node) bool {
			leftOut := func(h format.Hash) bool { return !k.names(h) }
			return n.Kind == format.Edit && slices.ContainsFunc(n.Chunks, leftOut) && set.Has(n.Ref) && !applied.Has(n.Ref)
		})
	})
}

// mayHaveSkipped reports whether a peer may hold an edit only as a link, without an attachment that is still needed.
func (r *Replica) mayHaveSkipped(p *Peer, n *history.Node) bool {
	if !r.hasUnknownBase(p) && !r.setOf(r.basesOf(p)...).Has(n.Ref) || r.mergesWhole(p, n.Ref) {
		return false
	}
	return slices.ContainsFunc(r.stillNeeded(n), func(h format.Hash) bool { return r.neverAskedFor(p, h) })
}

// mergesWhole reports whether a revision is outside every checkpoint that a peer uses. Whatever its bases, the peer then
// stores that whole, and its gaps tell of the attachments, or it says that it has a hole there.
func (r *Replica) mergesWhole(p *Peer, rev format.Ref) bool {
	used := r.usedBy(p)
	return len(used) == len(p.Stated.Uses) && len(used) < format.MaxBases && !r.setOf(used...).Has(rev)
}

// mayHaveSkippedErased is mayHaveSkipped for the edits that this device has erased. Which of them had which
// attachment is no longer known.
func (r *Replica) mayHaveSkippedErased(p *Peer) bool {
	skipped := func(h format.Hash) bool { return r.neverAskedFor(p, h) }
	notBuiltOn := func(k *checkpoint) bool { return !slices.Contains(r.active, k) && !r.supersededBy(r.active, k) }
	if !r.hasUnknownBase(p) && !slices.ContainsFunc(r.basesOf(p), notBuiltOn) {
		return slices.ContainsFunc(r.revived, skipped)
	}
	return slices.ContainsFunc(r.active, func(k *checkpoint) bool { return slices.ContainsFunc(k.attachments(), skipped) })
}

// hasUnknownBase reports whether a peer may rest on a checkpoint that has yet to arrive here. One that is in
// the history and no longer stored has been superseded.
func (r *Replica) hasUnknownBase(p *Peer) bool {
	bases := r.basesOf(p)
	unproved := slices.ContainsFunc(bases, func(k *checkpoint) bool { return k.Spine == nil })
	return unproved || len(bases) < len(p.Stated.Bases) && !r.local.Graph.HoldsAll(p.Frontier)
}

// neverAskedFor reports whether this device holds an attachment that none of a peer's checkpoints is known to name.
func (r *Replica) neverAskedFor(p *Peer, h format.Hash) bool {
	return r.chunks.Has(h) && !slices.ContainsFunc(r.checkpoints, func(k *checkpoint) bool {
		short := k.Hash.Short()
		return (slices.Contains(p.Stated.Bases, short) || slices.Contains(p.Stated.Uses, short)) && k.names(h)
	})
}

// revivedAttachments returns those that an active checkpoint names, and no base or stored edit does.
func (r *Replica) revivedAttachments() []format.Hash {
	var attachments []format.Hash
	bases := r.bases()
	for _, k := range r.active {
		if !k.Base && bases != nil {
			attachments = append(attachments, k.attachments()...)
		}
	}
	return unnamedBy(attachments, bases, r.local.Graph.Log())
}

// mustReviveAttachment reports whether the active checkpoints left out a held attachment which has
// come to apply, or which this device turns out to have.
func (r *Replica) mustReviveAttachment() bool {
	stillHolds := len(r.active) > 0 && r.held() > 0
	if !stillHolds && !slices.ContainsFunc(r.active, r.heldWhatNowApplies) {
		return false
	}
	state, err := r.Records()
	if err != nil {
		return false
	}
	attachments := state.AttachmentsWithout(func(h format.Hash) bool { return !r.chunks.Has(h) })
	return len(unnamedBy(attachments, r.active, r.local.Graph.Lacking(parentsOf(r.active), history.Proved))) > 0
}

func (r *Replica) heldWhatNowApplies(k *checkpoint) bool {
	return slices.ContainsFunc(k.Op.Applied, func(t format.Ref) bool {
		m := r.trust.Roster().Get(t.Author)
		if m == nil {
			return false
		}
		if m.Paired() {
			return true
		}
		kept := r.local.Graph.Under(r.kept(m))
		for l := range r.local.Graph.Between(m.ID, k.applied(m.ID), k.Parents) {
			if kept.Has(l.Ref) && l.Imprint.Kind().HasValues() {
				return true
			}
		}
		return false
	})
}

// unnamedBy deletes from attachments those that some checkpoints, or the edits and seals among some nodes, name.
func unnamedBy(attachments []format.Hash, checkpoints []*checkpoint, nodes []*history.Node) []format.Hash {
	attachments = slices.DeleteFunc(attachments, func(h format.Hash) bool {
		return slices.ContainsFunc(checkpoints, func(k *checkpoint) bool { return k.names(h) })
	})
	if len(attachments) == 0 {
		return nil
	}
	named := map[format.Hash]bool{}
	for _, n := range nodes {
		if n.Kind.HasValues() {
			for _, h := range n.Chunks {
				named[h] = true
			}
		}
	}
	return slices.DeleteFunc(attachments, func(h format.Hash) bool { return named[h] })
}
