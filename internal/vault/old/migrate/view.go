package migrate

import (
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/mail"
)

// View is all that the layers above the replica may call of the Migrator.
type View interface {
	FinishOldLetters() (err error)
	FinishOldDeposit() error
	OldParts(head *mail.Mail) []wire.PartID
}
