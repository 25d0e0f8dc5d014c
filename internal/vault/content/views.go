package content

import (
	"keystead.example/keystead/internal/vault/peers"
)

// BasisView is all that the layers above the replica may call of the Basis.
type BasisView interface {
	AwaitsSnapshotOf(p *peers.Peer) bool
	HoldsLastCopies() bool
	RestsOnRot() bool
	RotInBases() (spine, snapshot bool)
}

// CurrentView is all that the layers above the replica may call of the Current.
type CurrentView interface {
	WatchRecords()
	Uncounted() bool
	TakeChangedPaths() (paths []string, known bool)
}
