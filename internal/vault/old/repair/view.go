package repair

import (
	"iter"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/vault/txn"
)

// View is all that the layers above the replica may call of the Repairer.
type View interface {
	TakeBack(paper *crypt.Device, files iter.Seq[txn.AtticFile]) (taken int, err error)
}
