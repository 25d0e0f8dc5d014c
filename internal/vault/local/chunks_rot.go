package local

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// A chunk that has rotted is asked for again. Its bytes stay until a sound copy replaces them, since they may be the last
// and the fault may pass. Part of an attachment counts as missing meanwhile. Part of a snapshot still counts as held, or
// the records would go on without it.

// rot says what a rotted chunk is part of.
type rot uint8

const (
	sound rot = iota
	inAttachment
	inRecords
)

// rottedKey holds the chunks that were found rotted. Each start reads them again, so the list may be out of date.
var rottedKey = []byte("rotted chunks")

// ErrRotted says that a stored chunk is not what its hash says.
var ErrRotted = fmt.Errorf("%w: a chunk has rotted, and a sync fetches it again if another device has it", kv.ErrDamaged)

// Read reads a stored chunk, and checks it against its name.
func (s *ChunkSet) Read(h format.Hash) ([]byte, error) {
	data, err := s.tx.Copy(kv.Chunks, h[:])
	if errors.Is(err, kv.ErrDamaged) || err == nil && sha256.Sum256(data) != h {
		data, err = nil, ErrRotted
	}
	return s.withSpare(h, data, err)
}

// MarkRotted notes a chunk for which Read has returned ErrRotted. It is no longer held.
func (s *ChunkSet) MarkRotted(h format.Hash) {
	if s.rotted == nil {
		s.rotted = map[format.Hash]rot{}
	}
	delete(s.sizes, h)
	s.rotted[h], s.rotNews = inAttachment, true
}

// MarkInRecords says of a rotted chunk that the records are made from it.
func (s *ChunkSet) MarkInRecords(h format.Hash) { s.rotted[h] = inRecords }

// SaveRotted stores the list of rotted chunks.
func (s *ChunkSet) SaveRotted() { s.tx.Put(kv.Meta, rottedKey, format.Encode(s.Rotted())) }

// SavedRotted returns the list that was last stored.
func (s *ChunkSet) SavedRotted() (listed []format.Hash, err error) {
	if data := s.tx.Optional(rottedKey); data != nil && format.DecodeStored(data, &listed) != nil {
		return nil, kv.ErrDamaged
	}
	return listed, nil
}

// IsRotted reports whether a chunk is known to have rotted.
func (s *ChunkSet) IsRotted(h format.Hash) bool { return s.rotted[h] != sound }

// Stores reports whether a chunk is stored, sound or not.
func (s *ChunkSet) Stores(h format.Hash) bool { return s.Has(h) || s.IsRotted(h) }

// Rotted lists the chunks that are known to have rotted, in order of hash.
func (s *ChunkSet) Rotted() []format.Hash {
	return slices.SortedFunc(maps.Keys(s.rotted), format.Hash.Compare)
}

// HasRot reports whether any chunk is known to have rotted.
func (s *ChunkSet) HasRot() bool { return len(s.rotted) > 0 }

// AnyRotted reports whether one of some chunks is known to have rotted.
func (s *ChunkSet) AnyRotted(chunks []format.Hash) bool {
	return len(s.rotted) > 0 && slices.ContainsFunc(chunks, func(h format.Hash) bool { return s.rotted[h] != sound })
}

// RotIn fails with kv.ErrDamaged if one of some chunks is known to have rotted.
func (s *ChunkSet) RotIn(chunks ...format.Hash) error {
	if s.AnyRotted(chunks) {
		return ErrRotted
	}
	return nil
}

// CanRead reports whether some chunks are all held, and none is known to have rotted.
func (s *ChunkSet) CanRead(chunks []format.Hash) bool {
	return s.HasAll(chunks) && !s.AnyRotted(chunks)
}

// TakeRotNews reports whether there is rot that peers have not been told of since the start.
func (s *ChunkSet) TakeRotNews() (news bool) {
	news, s.rotNews = s.rotNews && len(s.rotted) > 0, false
	return news
}
