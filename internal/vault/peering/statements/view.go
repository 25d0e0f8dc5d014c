package statements

import (
	"keystead.example/keystead/internal/proto/format"
)

// View is all that the layers above the replica may call of the Drafter.
type View interface {
	Draft() format.Statement
	AlwaysOn() bool
	Outdate()
	Last() *format.SignedStatement
	Reach() uint8
	SetReach(reach uint8)
	AskPersistent(persistent func() bool)
}
