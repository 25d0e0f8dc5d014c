package content

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
)

// Basis judges one device's checkpoints.
type Basis struct {
	*shared

	state         *StoredDebts
	owesGivenUp   bool // it has edits that the active checkpoints lack, as of the last search
	owesOldValues bool // it has old values that they lack, likewise
}

// StoredDebts is this package's share of the stored state.
type StoredDebts struct {
	// Unreserved lasts from an upgrade until the first unlock, if an earlier release's restore may need reserves.
	Unreserved *Unreserved `cbor:"250,keyasint,omitempty"`
}

// OwesGivenUp reports whether the device had edits that the checkpoints in use lack, at the last search.
func (bs *Basis) OwesGivenUp() bool { return bs.owesGivenUp }

// OwesOldValues is OwesGivenUp for old values.
func (bs *Basis) OwesOldValues() bool { return bs.owesOldValues }

// Unreserved returns what OweReserves was given.
func (bs *Basis) Unreserved() *Unreserved { return bs.state.Unreserved }

// DigestsOf names checkpoints for a statement, which has room only for the newest.
func DigestsOf(checkpoints []*checkpoint.Checkpoint) (digests []format.Digest) {
	for _, k := range checkpoints[max(len(checkpoints)-format.MaxBases, 0):] {
		digests = append(digests, k.Hash.Short())
	}
	slices.SortFunc(digests, func(a, b format.Digest) int { return slices.Compare(a[:], b[:]) })
	return digests
}

// ReadIndex must precede any use of a checkpoint, and follow the arrival of its chunks.
func (bs *Basis) ReadIndex(k *checkpoint.Checkpoint) {
	index := k.IndexChunks()
	if k.Indexed != nil || !bs.chunks.CanRead(index) {
		return
	}
	for _, h := range index {
		for data := bs.local.ReadChunk(h); len(data) >= len(h); data = data[len(h):] {
			k.Indexed = append(k.Indexed, format.Hash(data))
		}
	}
	slices.SortFunc(k.Indexed, format.Hash.Compare)
}

// MayUse reports whether a checkpoint is usable, unless a check or rot shows otherwise.
func (bs *Basis) MayUse(k *checkpoint.Checkpoint, applies func(format.Ref) bool) bool {
	if k.Shed || k.Spine == nil || !bs.chunks.HasAll(k.SnapshotChunks()) || !bs.access.HasKeys(k.ContentKeys()) {
		return false
	}
	return k.Verdict != checkpoint.Refuted && (k.Exempt() || bs.Applies(k, applies))
}

// Applies reports whether a checkpoint would apply if it were an edit, and all that it took as applied does.
func (bs *Basis) Applies(k *checkpoint.Checkpoint, applies func(format.Ref) bool) bool {
	if !applies(k.Ref()) || !bs.lineage.OldStillApplies(k) {
		return false
	}
	return !slices.ContainsFunc(bs.trust.LastRoster().Members, func(m *membership.Member) bool {
		return !m.Paired() && m.ID != bs.local.ID && bs.local.Graph.ContentBetween(m.ID, bs.checkpoints.AppliesUpTo(m), k.Applied(m.ID))
	})
}

// TipsFit reports whether a statement would still have room for each author's tips with a checkpoint's parents among them.
// links must hold the parents.
func (bs *Basis) TipsFit(k *checkpoint.Checkpoint, links *history.Graph) bool {
	return !slices.ContainsFunc(links.Authors(), func(author format.DeviceID) bool {
		theirs := history.Of(k.Parents, author)
		passed := func(t format.Ref) bool { return links.Holds(t) && !slices.Contains(theirs, t) }
		ours := slices.DeleteFunc(slices.Clone(bs.local.Graph.Tips(author)), passed)
		return len(ours)+len(slices.DeleteFunc(theirs, bs.local.Graph.Holds)) > format.MaxTips
	})
}

// AwaitsSnapshotOf reports whether a peer's revisions are of no use until a snapshot has arrived.
func (bs *Basis) AwaitsSnapshotOf(p *peers.Peer) bool {
	return slices.ContainsFunc(bs.checkpoints.BasesOf(p), func(k *checkpoint.Checkpoint) bool {
		return k.Spine == nil && k.Verdict != checkpoint.Refuted && !bs.chunks.HasAll(k.EssentialChunks())
	})
}

// NeedsRepair reports whether a checkpoint will never be usable, and none supersedes it. It
// may have been written for a purge, and peers that use it show other records.
func (bs *Basis) NeedsRepair() bool {
	unshed := bs.checkpoints.Unshed()
	if len(bs.checkpoints.Usable()) == len(unshed) {
		return false
	}
	applies := bs.checkpoints.Applier()
	return slices.ContainsFunc(unshed, func(k *checkpoint.Checkpoint) bool {
		if slices.Contains(bs.checkpoints.Usable(), k) || !bs.local.Graph.Holds(k.Ref()) || !bs.local.Graph.HoldsAll(k.Parents) || bs.checkpoints.SupersededBy(bs.checkpoints.Active(), k) {
			return false
		}
		if k.Author == bs.local.ID && bs.DoesWithout(k) {
			return true
		}
		return k.Base || k.Verdict == checkpoint.Refuted || !bs.Applies(k, applies) || !bs.trust.Roster().Get(k.Author).Paired()
	})
}

func (bs *Basis) CoversAny(nodes []*history.Node, checkpoints ...*checkpoint.Checkpoint) bool {
	set := bs.checkpoints.SetOf(checkpoints...)
	return slices.ContainsFunc(nodes, func(n *history.Node) bool { return set.Has(n.Ref) })
}
