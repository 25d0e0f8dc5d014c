package hearing

import (
	"keystead.example/keystead/internal/vault/peering/peers"
	"keystead.example/keystead/internal/vault/recovery/rollback"
)

// View is all that the layers above the replica may call of the Listener.
type View interface {
	Unchanged(p *peers.Peer, heard rollback.Issued)
}
