package replica

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/legacy"
	"keystead.example/keystead/internal/vault/lineage"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/seals"
)

// This file merges what seals and summaries hold of version 1 into the records.

// mergeOld works out what the seals among nodes add to some checkpoints, whose bases it extends.
// It also counts the seals and edits that it can still expect to read.
func (r *Replica) mergeOld(checkpoints []*checkpoint.Checkpoint, bases []records.Base, nodes []*history.Node, by lineage.Judge) (*legacy.Merged, int) {
	seals, unreadable := r.lineage.Unpack(seals.Among(nodes), by.Applies)
	in := legacy.Sources{Seals: seals, Cuts: by.OldCuts, IsNew: r.local.Graph.Holds}
	for _, a := range r.trust.Roster().Acts {
		if a.Version == legacy.Version {
			in.Acts = append(in.Acts, a.Ref())
		}
	}
	for _, k := range checkpoints {
		in.Summaries = append(in.Summaries, r.checkpoints.SummaryOf(k))
	}
	opener := r.keys.Opener()
	in.Open = func(rev *format.Revision) []byte {
		plain, lacksKey := r.openOld(opener, rev, r.local.ReadChunk)
		if lacksKey {
			unreadable++
		}
		return plain
	}
	merged := legacy.Merge(in)
	if by.SnapshotsOnly {
		merged.Batches = nil
	}
	for i := range checkpoints {
		merged.Extend(&bases[i], i)
	}
	return merged, unreadable
}

// openOld decrypts an edit or a snapshot of version 1, or else says whether its key can still be expected.
func (r *Replica) openOld(opener *crypt.Opener, rev *format.Revision, chunk func(format.Hash) []byte) (plain []byte, lacksKey bool) {
	label, parts := "body", slices.Values([][]byte{rev.Raw.Body})
	if rev.Kind == format.Checkpoint {
		label, parts = "snapshot", checkpoint.ContentsOf(legacy.SnapshotOf(rev), chunk)
	}
	for sealed := range parts {
		part, err := opener.OpenInPlace(r.local.ContentContext(label, rev.Author), bytes.Clone(sealed))
		if err != nil {
			return nil, errors.Is(err, crypt.ErrNoKey) && (r.trust.Roster().Get(rev.Author).Paired() || r.expectsKey(sealed))
		}
		plain = append(plain, part...)
	}
	return plain, false
}

// hasOld reports whether the records have merged an edit of version 1, and doubtsOld whether they cannot tell.
func (r *Replica) hasOld(ref format.Ref) bool { return r.old.merged != nil && r.old.merged.Has(ref) }

func (r *Replica) doubtsOld(ref format.Ref) bool {
	return r.old.merged != nil && r.old.merged.Doubts(ref) && !r.hasOld(ref)
}

// mayBeInSealHole reports whether a revision is of version 1, and may be in a seal that is held only as a link.
func (r *Replica) mayBeInSealHole(ref format.Ref) bool {
	if !r.trust.BeganOld() || r.local.Graph.Holds(ref) || r.hasOld(ref) {
		return false
	}
	for _, hole := range r.checkpoints.Holes().Edits {
		if link, _ := r.local.Graph.Link(hole); link.Imprint.Kind() == format.Seal {
			return true
		}
	}
	return false
}

// differsOnlyInDoubt reports whether honest devices may have come to two merges of a checkpoint's set. What is
// in doubt depends on which seals an earlier checkpoint had, and for a suspect snapshot on which acts had arrived.
func (r *Replica) differsOnlyInDoubt(k *checkpoint.Checkpoint, inputs int, ours replaying, theirs *records.State) bool {
	if ours.old == nil {
		return false
	}
	set := r.checkpoints.SetOf(k)
	hasEarlier := slices.ContainsFunc(r.checkpoints.All(), func(earlier *checkpoint.Checkpoint) bool { return set.Has(earlier.Ref()) })
	overSeal := len(r.sealsIn(set)) > 0 && (hasEarlier || ours.old.Suspect)
	// Its author may have merged a seal that is erased here, in place of the checkpoint that it was erased to.
	// Or it may have joined a checkpoint that is no input here, as one that lacks some edits is not.
	joined := r.checkpoints.Latest(slices.DeleteFunc(slices.Clone(r.checkpoints.Usable()), func(earlier *checkpoint.Checkpoint) bool { return !r.checkpoints.Supersedes(k, earlier) }))
	byAnotherWay := inputs > 1 || len(joined) > 1 || ours.state.HoldsForGood(r.local.IsOld)
	return (overSeal || byAnotherWay) && records.AgreeBeyondDoubt(ours.state, theirs, r.local.IsOld)
}

// suspicionMayLift reports whether a snapshot may be suspect only for the moment, so that a checkpoint should not
// hold its values for good yet. A remover's seal shows what the cut covers, and a peer that hears of it may sign a keep.
func (r *Replica) suspicionMayLift(old *legacy.Merged) bool {
	if old == nil || !old.Suspect {
		return false
	}
	recent := slices.ContainsFunc(r.lineage.SealsOutside(r.checkpoints.Active()), func(n *history.Node) bool { return r.local.Since(n.Stored) < seals.SealPatience })
	for _, a := range r.trust.Roster().Of(format.Remove) {
		if p := r.peers.Get(a.Author); a.Version == format.Version && p != nil && !r.knownAbsent(p) && !r.local.Graph.Holds(a.Ref()) {
			return true
		}
		recent = recent || r.local.Since(r.trust.Get(a.Hash).Stored) < seals.SealPatience
	}
	return recent && r.peers.Any(func(p *Peer) bool { return !r.peers.NotUpgraded(p) && p.Stated.Roster != r.trust.Roster().Digest })
}

// addSummary adds to a draft checkpoint, after its snapshot, what the records have seen of version 1.
func addSummary(h *format.Header, made map[format.Hash][]byte, old *legacy.Merged) {
	if old == nil {
		return
	}
	for data := range slices.Chunk(old.MarshalSummary(), format.ChunkSize) {
		id := sha256.Sum256(data)
		made[id], h.Chunks = data, append(h.Chunks, id)
		h.Op.Summary++
	}
}
