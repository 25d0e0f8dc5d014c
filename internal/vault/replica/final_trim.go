package replica

import (
	"bytes"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/attic"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/records"
)

// A peer's snapshot can be this device's only copy of some edits, and also have values that were purged for good here.
// It then goes to the attic trimmed: without the changes from under the line, which Vanished would pass over anyway.

// trimmedKey, and then a checkpoint's hash, stands before each piece of its trimmed snapshot in a txn.AtticFile.
const trimmedKey = "trimmed "

func (r *Replica) trimmedContext(k format.Hash) format.Hash {
	return format.Sum("trimmed", r.self.Vault[:], k[:])
}

// mustTrim reports whether a checkpoint goes to the attic, and may not go there whole.
func (f *finality) mustTrim(k *checkpoint.Checkpoint) bool { return f.spares(k) && !f.below(k) }

// waitsToTrim reports whether erasing to a checkpoint must wait for the keys. The store says meanwhile that it has final history.
func (r *Replica) waitsToTrim(k *checkpoint.Checkpoint) bool {
	final := r.finality()
	mustTrim := func(earlier *checkpoint.Checkpoint) bool {
		return r.checkpoints.Supersedes(k, earlier) && final.mustTrim(earlier)
	}
	return r.author == nil && (slices.ContainsFunc(r.checkpoints.All(), mustTrim) || final.mustTrimSealIn(r.checkpoints.SetOf(k)))
}

// addSpared adds a superseded checkpoint to an erasure, and returns the chunks of its snapshot that the caller must add.
func (r *Replica) addSpared(e *attic.Erasure, k *checkpoint.Checkpoint, final *finality) []format.Hash {
	whole := r.attic.AddCheckpoint(e, k)
	if !final.mustTrim(k) || !r.chunks.HasAll(whole) || !r.hasKeys(k.ContentKeys()) {
		return whole
	}
	if r.chunks.AnyRotted(k.Pieces()) {
		return k.SummaryChunks() // It cannot be trimmed, and its sound pieces may hold what is final.
	}
	snapshot, err := r.readAtOnce(nil).snapshot(k)
	if err != nil {
		return whole
	}
	pieces, err := records.Trim(bytes.Join(snapshot, nil), func(o records.Origin) bool { return final.has(records.RefOf(o)) })
	if err != nil {
		return whole // It may be a later release's, and the last copy.
	}
	r.addTrimmedPieces(e, k.Hash, pieces)
	return k.SummaryChunks()
}

func (r *Replica) addTrimmedPieces(e *attic.Erasure, k format.Hash, pieces [][]byte) {
	key := keys.SortedIDs(r.keys.Keyring)[0]
	for _, piece := range pieces {
		e.Add(kv.Meta, append([]byte(trimmedKey), k[:]...), r.keys.Seal(r.cfg.Rand, key, r.trimmedContext(k), piece))
	}
}

// addTrimmed takes an entry of a txn.AtticFile into a past, if it is such a piece.
func (r *Replica) addTrimmed(p *past, w kv.Write) {
	if len(w.Key) != len(trimmedKey)+len(format.Hash{}) {
		return
	}
	k := format.Hash(w.Key[len(trimmedKey):])
	if piece, err := r.keys.Open(r.trimmedContext(k), w.Value); err == nil {
		if p.trimmed == nil {
			p.trimmed = map[format.Hash][][]byte{}
		}
		p.trimmed[k] = append(p.trimmed[k], piece)
	}
}
