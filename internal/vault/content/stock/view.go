package stock

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peering/peers"
)

// View is all that the layers above the replica may call of the Stock.
type View interface {
	ThatFit(items []format.Item) []format.Item
	WaitsForRoom() bool
	AwaitsEditionOf(p *peers.Peer) bool
	MayHaveChunks(p *peers.Peer) bool
	HasChunksFor(p *peers.Peer) bool
	MissingChunks() []format.Hash
	PutChunk(data []byte) format.Hash
	Abandon(chunks []format.Hash)
	Strays() []format.Hash
	HoldsChunk(h format.Hash) bool
	RottedInFiles() []format.Hash
}
