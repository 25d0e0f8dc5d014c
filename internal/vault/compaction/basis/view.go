package basis

import "keystead.example/keystead/internal/vault/peering/peers"

// View is all that the layers above the replica may call of the Judge.
type View interface {
	AwaitsSnapshotOf(p *peers.Peer) bool
	HoldsLastCopies() bool
	RestsOnRot() bool
	RotInBases() (spine, snapshot bool)
}
