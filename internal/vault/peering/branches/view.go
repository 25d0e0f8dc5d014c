package branches

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/peering/mail"
)

// View is all that the layers above the replica may call of the Hinter.
type View interface {
	NoteRepeats(m *mail.Mail) (marked bool)
	MarkPeersBranches()
	Hints() []format.Ref
	DropHints()
}
