package letters

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peering/peers"
)

// View is all that the layers above the replica may call of the Writer.
type View interface {
	Paginate(acts []*format.Revision, nodes []*history.Node, limit int, emit func(letter *format.Letter, last bool))
	Push(p *peers.Peer, limit int) []byte
	Welcome(id format.DeviceID) ([]byte, error)
}
