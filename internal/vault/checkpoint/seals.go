package checkpoint

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

// Repairs reports whether a checkpoint with some parents would supersede one that is not usable, and that none does yet.
func (cs *Set) Repairs(parents []format.Ref) bool {
	set := cs.local.Graph.Under(parents)
	return slices.ContainsFunc(cs.all, func(k *Checkpoint) bool {
		outside := slices.ContainsFunc(k.Parents, func(t format.Ref) bool { return !set.Has(t) })
		return set.Has(k.Ref()) && !outside && !slices.Contains(cs.usable, k) && !cs.SupersededBy(cs.active, k)
	})
}

// readSealsMissedBy reports whether an earlier checkpoint has merged a seal that a later one has missed, as when
// the later one's author had neither the seal nor that snapshot yet. The seal itself may be erased everywhere.
func (cs *Set) readSealsMissedBy(earlier, k *Checkpoint) bool {
	ours, theirs := earlier.SummaryChunks(), k.SummaryChunks()
	if slices.Equal(ours, theirs) || !cs.local.Chunks.HasAll(ours) || !cs.local.Chunks.HasAll(theirs) || slices.Contains(k.Op.After, earlier.Hash) {
		return false
	}
	if !cs.SetOf(k).Has(earlier.Ref()) {
		return false
	}
	pair := [2]format.Hash{earlier.Hash, k.Hash}
	more, known := cs.readMore[pair]
	if !known {
		if cs.readMore == nil {
			cs.readMore = map[[2]format.Hash]bool{}
		}
		more = cs.SummaryOf(earlier).KnowsMoreThan(cs.SummaryOf(k))
		cs.readMore[pair] = more
	}
	return more
}

// lacksOnlySummedPack reports whether a revision is a seal under a checkpoint, and has all its attachments. Its
// signer may have erased the other chunks, which then never come.
func (cs *Set) lacksOnlySummedPack(n *history.Node) bool {
	return n.Kind == format.Seal && cs.SetOf(cs.active...).Has(n.Ref) && cs.local.Chunks.HasAll(cs.seals.ChunksOf(n).Attachments)
}
