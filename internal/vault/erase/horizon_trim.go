package erase

import (
	"bytes"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
)

// A peer's snapshot can be this device's only copy of some edits, and also have values that were purged for good here.
// It then goes to the attic trimmed: without the changes from under the line, which Vanished would pass over anyway.

// TrimmedKey, and then a checkpoint's hash, stands before each piece of its trimmed snapshot in a txn.AtticFile.
const TrimmedKey = "trimmed "

func (ln *Horizon) TrimmedContext(k format.Hash) format.Hash {
	return format.Sum("trimmed", ln.local.Vault[:], k[:])
}

// mustTrim reports whether a checkpoint goes to the attic, and may not go there whole.
func (f *Finality) mustTrim(k *checkpoint.Checkpoint) bool { return f.Spares(k) && !f.below(k) }

// WaitsToTrim reports whether erasing to a checkpoint must wait for the keys. The store says meanwhile that it has final history.
func (ln *Horizon) WaitsToTrim(k *checkpoint.Checkpoint) bool {
	final := ln.Finality()
	mustTrim := func(earlier *checkpoint.Checkpoint) bool {
		return ln.checkpoints.Supersedes(k, earlier) && final.mustTrim(earlier)
	}
	return ln.local.Locked && (slices.ContainsFunc(ln.checkpoints.All(), mustTrim) || final.mustTrimSealIn(ln.checkpoints.SetOf(k)))
}

// AddSpared adds a superseded checkpoint to an erasure, and returns the chunks of its snapshot that the caller must add.
func (ln *Horizon) AddSpared(e *checkpoint.Erasure, k *checkpoint.Checkpoint, final *Finality) []format.Hash {
	whole := ln.attic.AddCheckpoint(e, k)
	if !final.mustTrim(k) || !ln.chunks.HasAll(whole) || !ln.access.HasKeys(k.ContentKeys()) {
		return whole
	}
	if ln.chunks.AnyRotted(k.Pieces()) {
		return k.SummaryChunks() // It cannot be trimmed, and its sound pieces may hold what is final.
	}
	snapshot, err := ln.reader.ReadAtOnce(nil).Snapshot(k)
	if err != nil {
		return whole
	}
	pieces, err := records.Trim(bytes.Join(snapshot, nil), func(o records.Origin) bool { return final.Has(records.RefOf(o)) })
	if err != nil {
		return whole // It may be a later release's, and the last copy.
	}
	ln.addTrimmedPieces(e, k.Hash, pieces)
	return k.SummaryChunks()
}

func (ln *Horizon) addTrimmedPieces(e *checkpoint.Erasure, k format.Hash, pieces [][]byte) {
	key := keys.SortedIDs(ln.keys.Keyring)[0]
	for _, piece := range pieces {
		e.Add(kv.Meta, append([]byte(TrimmedKey), k[:]...), ln.keys.Seal(ln.rand, key, ln.TrimmedContext(k), piece))
	}
}
