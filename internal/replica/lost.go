package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/records"
)

// An attachment is lost if its edit left a device and its chunks did not, before that device was restored or
// removed. Unless it is a present value that applies, a checkpoint leaves it out, so that no device goes on waiting.

// missingAreLost reports whether chunks are missing that no paired device has, so that a checkpoint can leave them out.
func (r *Replica) missingAreLost() bool { return r.outlook().lost }

// outlook is what is known of the missing chunks. A checkpoint may be waiting for either part to change.
type outlook struct{ noHolder, lost bool }

func (r *Replica) outlook() outlook {
	noHolder := r.missingHaveNoHolder()
	return outlook{noHolder, noHolder && slices.ContainsFunc(r.missing, r.allLack)}
}

// allLack reports whether every peer's latest letter asks for a chunk. Silence shows nothing, since a peer may have got
// it since it last spoke. So may one that had yet to hear of a removal, from the removed device.
func (r *Replica) allLack(h format.Hash) bool {
	return !slices.ContainsFunc(r.peers, func(p *Peer) bool {
		return !p.lacks.has(h) || p.AsOf != p.Stated.Counter || p.Stated.Roster != r.roster.Digest
	})
}

// missingHaveNoHolder reports whether chunks are missing that neither their author nor any peer is known to have.
func (r *Replica) missingHaveNoHolder() bool {
	if len(r.missing) == 0 || r.IsRestored() || !r.informed() || slices.ContainsFunc(r.incomplete, r.awaited) {
		return false
	}
	return !slices.ContainsFunc(r.peers, r.HasChunksFor)
}

// LacksOnlyLostAttachments reports whether every missing chunk is part of an attachment that no device is known to hold.
func (r *Replica) LacksOnlyLostAttachments() bool {
	return r.missingHaveNoHolder() && r.holes.wanted == nil && !slices.ContainsFunc(r.missing, r.inSnapshot)
}

// lostChunks returns the test of whether a chunk will never come: nothing names it any more, or nobody has it.
func (r *Replica) lostChunks() records.Lost {
	missingAreLost := r.missingAreLost()
	return func(h format.Hash) bool {
		return !r.hasChunk(h) && (!r.missesChunk(h) || missingAreLost && r.allLack(h))
	}
}

// keepsLostAttachment reports whether a checkpoint would end the wait for a lost attachment.
func (r *Replica) keepsLostAttachment() bool {
	if !r.missingAreLost() {
		return false
	}
	state, err := r.Records()
	if err != nil {
		return false
	}
	var named []format.Hash
	set := r.setOf(r.active...)
	for _, n := range r.incomplete {
		switch {
		case set.Has(n.Ref):
		case n.Kind == format.Edit, n.Kind == format.Seal && !r.awaitsSeal(n):
			named = append(named, n.Chunks...)
		case n.Kind == format.Seal:
			named = append(named, r.chunksOfSeal(n).attachments...)
		}
	}
	for _, k := range r.active {
		named = append(named, k.attachments()...)
	}
	next := state.AttachmentsWithout(r.lostChunks())
	return slices.ContainsFunc(named, func(h format.Hash) bool {
		_, stays := slices.BinarySearchFunc(next, h, format.Hash.Compare)
		return r.missesChunk(h) && !stays
	})
}

// forgottenChunks returns the missing chunks that only history under the active checkpoints names.
// They are still asked for until that is erased, but no record needs them.
func (r *Replica) forgottenChunks() map[format.Hash]bool {
	forgotten := map[format.Hash]bool{}
	if len(r.missing) == 0 || len(r.active) == 0 {
		return forgotten
	}
	var needed []format.Hash
	sort := func(chunks []format.Hash, summarized bool) {
		for _, h := range chunks {
			if !summarized {
				needed = append(needed, h)
			} else if r.missesChunk(h) {
				forgotten[h] = true
			}
		}
	}
	set := r.setOf(r.active...)
	for _, n := range r.incomplete {
		sort(n.Chunks, set.Has(n.Ref))
	}
	for _, k := range r.checkpoints {
		sort(k.attachments(), r.supersededBy(r.active, k))
	}
	for _, h := range needed {
		delete(forgotten, h)
	}
	return forgotten
}
