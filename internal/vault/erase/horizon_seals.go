package erase

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/trust"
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
func (f *Finality) above(n *history.Node) *sealAbove {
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
func (f *Finality) mustTrimSealIn(set history.Set) bool {
	return f.Old != nil && slices.ContainsFunc(f.r.SealsIn(set), func(seal storedSeal) bool {
		s := f.above(seal.node)
		return s != nil && len(s.bases) > 0
	})
}

// addAbove adds those parts of a seal to an erasure. It adds nothing if a snapshot cannot be read, since that may be the last copy.
func (ln *Horizon) addAbove(e *checkpoint.Erasure, s *sealAbove) bool {
	trimmed := make([][][]byte, len(s.bases))
	for i, k := range s.bases {
		snapshot, _ := ln.reader.OpenOld(ln.keys.Opener(), k, ln.local.ReadChunk)
		pieces, err := records.Trim(snapshot, func(o records.Origin) bool { return s.final(records.RefOf(o)) })
		if snapshot == nil || err != nil {
			return false
		}
		trimmed[i] = pieces
	}
	for i, k := range s.bases {
		e.Add(kv.Meta, []byte(oldBaseKey), format.Encode(&k.Raw))
		ln.addTrimmedPieces(e, k.Hash, trimmed[i])
	}
	for _, rev := range s.edits {
		header := format.Signed{Header: rev.Raw.Header, Sig: rev.Raw.Sig}
		e.Add(kv.Log, rev.Hash[:], format.Encode(&local.Entry{Signed: header, Size: rev.Raw.Size(), Stored: ln.local.Wall}))
		e.Add(kv.Bodies, rev.Hash[:], rev.Raw.Body)
	}
	return true
}

type storedSeal struct {
	node *history.Node
	trust.SealChunks
}

// SealsIn returns the stored seals in a set that are not final.
func (ln *Horizon) SealsIn(set history.Set) (all []storedSeal) {
	final := ln.Finality()
	for _, n := range trust.SealsAmong(ln.local.Graph.Log()) {
		if set.Has(n.Ref) && !final.hasSeal(n) {
			all = append(all, storedSeal{n, ln.seals.ChunksOf(n)})
		}
	}
	return all
}

// EraseSeals adds the attachments of some seals to an erasure, and returns the chunks that must move to the attic.
func (ln *Horizon) EraseSeals(e *checkpoint.Erasure, seals []storedSeal) (moved []format.Hash) {
	final := ln.Finality()
	for _, seal := range seals {
		e.Attachments = append(e.Attachments, seal.Attachments...)
		if above := final.above(seal.node); above == nil || !ln.addAbove(e, above) {
			moved = append(moved, seal.Essential...)
		}
	}
	return moved
}
