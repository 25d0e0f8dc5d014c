package readback

import (
	"keystead.example/keystead/internal/proto/format"
)

// View is all that the layers above the replica may call of the Reader.
type View interface {
	Chunk(h format.Hash) ([]byte, error)
	ChunkSize(h format.Hash) int
	ChunkData(h format.Hash) []byte
	EncloseChunk(letter *format.Letter, h format.Hash) *format.Letter
	FindRot() error
	Stored() []format.Hash
	Check(among []format.Hash)
}
