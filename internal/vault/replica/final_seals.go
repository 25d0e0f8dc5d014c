package replica

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/attic"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/legacy"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/records"
)

// Each device that is upgraded seals all the history that it has. So a later seal can have values that were purged for
// good here, beside the only copy of other edits. It goes to the attic in pieces: those edits, and its snapshots trimmed.

// oldBaseKey stands before the header of a checkpoint of version 1 whose trimmed snapshot is in a txn.AtticFile.
const oldBaseKey = "old base"

// sealAbove is what a seal has from above the line.
type sealAbove struct {
	edits, bases []*format.Revision
	final        func(format.Ref) bool
}

// above returns that, or nil if the seal can go to the attic whole.
func (f *finality) above(n *history.Node) *sealAbove {
	if f.Old == nil {
		return nil
	}
	seals, _ := f.r.lineage.Unpack([]*history.Node{n}, f.r.checkpoints.Applier())
	s := &sealAbove{final: legacy.Trace(seals, []*legacy.Summary{f.old}).SeenBy(f.old)}
	edits, bases := legacy.EditsIn(seals), legacy.BasesIn(seals)
	s.edits = slices.DeleteFunc(slices.Clone(edits), func(rev *format.Revision) bool { return s.final(rev.Ref()) })
	s.bases = slices.DeleteFunc(slices.Clone(bases), func(k *format.Revision) bool { return f.old.Knows(k.Ref()) })
	if len(s.edits) == len(edits) && len(bases) == 0 {
		return nil
	}
	return s
}

// mustTrimSealIn reports whether erasing a set takes the keys, since one of its seals has a snapshot to be trimmed.
func (f *finality) mustTrimSealIn(set history.Set) bool {
	return f.Old != nil && slices.ContainsFunc(f.r.sealsIn(set), func(seal storedSeal) bool {
		s := f.above(seal.node)
		return s != nil && len(s.bases) > 0
	})
}

// addAbove adds those parts of a seal to an erasure. It adds nothing if a snapshot cannot be read, since that may be the last copy.
func (r *Replica) addAbove(e *attic.Erasure, s *sealAbove) bool {
	trimmed := make([][][]byte, len(s.bases))
	for i, k := range s.bases {
		snapshot, _ := r.openOld(r.keys.Opener(), k, r.local.ReadChunk)
		pieces, err := records.Trim(snapshot, func(o records.Origin) bool { return s.final(records.RefOf(o)) })
		if snapshot == nil || err != nil {
			return false
		}
		trimmed[i] = pieces
	}
	for i, k := range s.bases {
		e.Add(kv.Meta, []byte(oldBaseKey), format.Encode(&k.Raw))
		r.addTrimmedPieces(e, k.Hash, trimmed[i])
	}
	for _, rev := range s.edits {
		header := format.Signed{Header: rev.Raw.Header, Sig: rev.Raw.Sig}
		e.Add(kv.Log, rev.Hash[:], format.Encode(&local.Entry{Signed: header, Size: rev.Raw.Size(), Stored: r.local.Wall}))
		e.Add(kv.Bodies, rev.Hash[:], rev.Raw.Body)
	}
	return true
}

// addOldBase takes an entry of a txn.AtticFile into a past, if it is such a header.
func (r *Replica) addOldBase(p *past, w kv.Write) {
	var signed format.Signed
	if string(w.Key) != oldBaseKey || format.DecodeStored(w.Value, &signed) != nil {
		return
	}
	k, err := format.ParseRevision(r.self.Vault, signed)
	if err == nil && k.Version == legacy.Version && k.Kind == format.Checkpoint && r.authentic(r.trust.Roster(), k) == nil {
		p.oldBases = append(p.oldBases, k)
		delete(p.trimmed, k.Hash) // Several seals can have one snapshot, and its pieces follow each header.
	}
}

// oldSnapshots returns the snapshots of some seals' bases, and the trimmed ones of a past, oldest first.
func (r *Replica) oldSnapshots(p *past, seals []*legacy.Seal) (snapshots []records.Base) {
	bases := legacy.BasesIn(append(slices.Clip(seals), &legacy.Seal{Bases: p.oldBases}))
	slices.SortStableFunc(bases, func(a, b *format.Revision) int { return cmp.Compare(a.Time, b.Time) })
	for _, k := range bases {
		snapshot, _ := r.openOld(r.keys.Opener(), k, r.pastChunks(p))
		if snapshot == nil {
			snapshot = slices.Concat(p.trimmed[k.Hash]...)
		}
		if len(snapshot) > 0 {
			snapshots = append(snapshots, records.Base{Snapshot: snapshot, Saw: legacy.Summarize(k).Names})
		}
	}
	return snapshots
}
