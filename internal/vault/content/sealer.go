package content

import (
	"bytes"
	"crypto/sha256"
	"io"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
)

// SnapshotContext binds a chunk of a snapshot to its vault.
func SnapshotContext(vault format.Hash) format.Hash { return format.Sum("piece", vault[:]) }

// Sealer seals drafts of one snapshot. It shares no memory with its maker, so it may work while that goes on.
type Sealer struct {
	keys    crypt.Keyring
	key     format.KeyID
	context format.Hash
	rand    io.Reader

	byText  map[format.Hash]chunk // by the hash of the plaintext
	byPiece map[*records.Piece][]chunk
}

type chunk struct {
	id   format.Hash
	key  format.KeyID
	data []byte // nil if an earlier snapshot has it
}

// Sealed is a snapshot in chunks.
type Sealed struct {
	Chunks []format.Hash
	// Keys lists, in order, the keys that open them.
	Keys []format.KeyID
	// Made has those that no earlier snapshot has.
	Made map[format.Hash][]byte
}

// NewSealer returns a Sealer whose new chunks are under one of some keys.
func NewSealer(vault format.Hash, keys crypt.Keyring, key format.KeyID, rand io.Reader) *Sealer {
	return &Sealer{maps.Clone(keys), key, SnapshotContext(vault), rand, map[format.Hash]chunk{}, map[*records.Piece][]chunk{}}
}

// Key returns the key of the new chunks.
func (s *Sealer) Key() format.KeyID { return s.key }

// Reuse offers a chunk of an earlier snapshot. One that does not open is passed over.
func (s *Sealer) Reuse(id format.Hash, data []byte) {
	if plain, err := s.keys.Open(s.context, data); err == nil {
		s.byText[sha256.Sum256(plain)] = chunk{id: id, key: format.KeyID(data)}
	}
}

// Seal costs next to nothing for a piece that it has been given before.
func (s *Sealer) Seal(pieces []*records.Piece) Sealed {
	out, size := Sealed{Made: map[format.Hash][]byte{}}, 0
	for _, piece := range pieces {
		size += len(piece.Data)
	}
	for _, piece := range pieces {
		if s.byPiece[piece] == nil {
			for start := 0; start < len(piece.Data); start += format.ChunkSize {
				s.byPiece[piece] = append(s.byPiece[piece], s.seal(piece, start, size <= records.MostCompressed))
			}
		}
		for _, c := range s.byPiece[piece] {
			if out.Chunks, out.Keys = append(out.Chunks, c.id), append(out.Keys, c.key); c.data != nil {
				out.Made[c.id] = c.data
			}
		}
	}
	slices.SortFunc(out.Keys, func(a, b format.KeyID) int { return bytes.Compare(a[:], b[:]) })
	out.Keys = slices.Compact(out.Keys)
	return out
}

// seal returns the chunk of a piece that begins at start.
func (s *Sealer) seal(piece *records.Piece, start int, compress bool) chunk {
	plain := piece.Data[start:min(start+format.ChunkSize, len(piece.Data))]
	if c, ok := s.byText[sha256.Sum256(plain)]; ok {
		return c
	}
	var listed []crypt.Span
	if compress {
		listed = piece.Listed()
	}
	for i, span := range listed {
		listed[i] = crypt.Span{Start: span.Start - start, End: span.End - start}
	}
	data := s.keys.SealBulk(s.rand, s.key, s.context, plain, listed)
	return chunk{sha256.Sum256(data), s.key, data}
}
