package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/kv"
)

// A chunk that has rotted is asked for again. Its bytes stay until a sound copy replaces them, since they may be the last
// and the fault may pass. Part of an attachment counts as missing meanwhile. Part of a snapshot does not, or the records
// would go on without it: they fail to be read instead.

// rot says what a rotted chunk is part of.
type rot uint8

const (
	sound rot = iota
	inAttachment
	inRecords
)

// rottedKey holds the chunks that were found rotted. Each start reads them again, so the list may be out of date.
var rottedKey = []byte("rotted chunks")

var errRotted = fmt.Errorf("%w: a chunk has rotted, and a sync fetches it again if another device has it", kv.ErrDamaged)

// soundChunk reads a stored chunk, and checks it against its name.
func (r *Replica) soundChunk(h format.Hash) ([]byte, error) {
	data, err := r.own(kv.Chunks, h[:])
	if errors.Is(err, kv.ErrDamaged) || err == nil && sha256.Sum256(data) != h {
		return nil, errRotted
	}
	return data, err
}

// FindRot reads every chunk, and fails with kv.ErrDamaged if any has rotted.
func (r *Replica) FindRot() error {
	var stored []format.Hash
	for h, size := range r.chunks {
		if size > 0 {
			stored = append(stored, h)
		}
	}
	return r.checkChunks(stored)
}

// checkChunks notes which of some stored chunks have rotted, and fails if any chunk is known to have.
func (r *Replica) checkChunks(chunks []format.Hash) error {
	known := len(r.rotted)
	err := r.noteRotted(chunks)
	if len(r.rotted) > known {
		r.put(kv.Meta, rottedKey, format.Encode(r.rottedChunks()))
		r.takeStock()
		r.chores, r.out.Changed = true, true
		r.advanced()
	}
	if err == nil && len(r.rotted) > 0 {
		return errRotted
	}
	return err
}

func (r *Replica) noteRotted(among []format.Hash) error {
	for _, h := range among {
		if _, err := r.soundChunk(h); !errors.Is(err, errRotted) {
			if err != nil {
				return err
			}
			continue
		}
		if r.rotted == nil {
			r.rotted = map[format.Hash]rot{}
		}
		delete(r.chunks, h)
		if r.rotted[h] = inAttachment; r.isEssential(h) {
			r.rotted[h] = inRecords
		}
	}
	return nil
}

// isEssential reports whether the records are made from a chunk.
func (r *Replica) isEssential(h format.Hash) bool {
	inSeal := func(n *history.Node) bool { return slices.Contains(r.chunksOfSeal(n).essential, h) }
	return slices.ContainsFunc(sealsAmong(r.graph.Log()), inSeal) ||
		slices.ContainsFunc(r.checkpoints, func(k *checkpoint) bool { return slices.Contains(k.essentialChunks(), h) })
}

// startsFromRot reports whether a snapshot that the records start from is known to have rotted.
func (r *Replica) startsFromRot() bool {
	rotted := func(h format.Hash) bool { return r.rotted[h] != sound }
	return len(r.rotted) > 0 && slices.ContainsFunc(r.active, func(k *checkpoint) bool { return slices.ContainsFunc(k.snapshotChunks(), rotted) })
}

func (r *Replica) rottedChunks() []format.Hash {
	return slices.SortedFunc(maps.Keys(r.rotted), format.Hash.Compare)
}

func (r *Replica) loadRotted() error {
	var listed []format.Hash
	if data := r.optional(rottedKey); data != nil && format.DecodeStored(data, &listed) != nil {
		return kv.ErrDamaged
	}
	return r.noteRotted(slices.DeleteFunc(listed, func(h format.Hash) bool { return !r.hasChunk(h) }))
}
