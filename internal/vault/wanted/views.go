package wanted

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peers"
)

// ChunksView is all that the layers above the replica may call of the Chunks.
type ChunksView interface {
	ThatFit(items []format.Item) []format.Item
	WaitsForRoom() bool
	AwaitsEditionOf(p *peers.Peer) bool
	MayHaveChunks(p *peers.Peer) bool
	HasChunksFor(p *peers.Peer) bool
	MissingChunks() []format.Hash
	LacksAttachments() bool
	PutChunk(data []byte) format.Hash
	Abandon(chunks []format.Hash)
	Strays() []format.Hash
	Attached() []format.Hash
	HoldsChunk(h format.Hash) bool
	RottedInFiles() []format.Hash
}

// ReadbackView is all that the layers above the replica may call of the Readback.
type ReadbackView interface {
	Chunk(h format.Hash) ([]byte, error)
	ChunkSize(h format.Hash) int
	ChunkData(h format.Hash) []byte
	EncloseChunk(letter *format.Letter, h format.Hash) *format.Letter
	FindRot() error
	Stored() []format.Hash
	Check(among []format.Hash)
}
