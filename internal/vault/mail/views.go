package mail

import (
	"keystead.example/keystead/internal/proto/format"
)

// BranchesView is all that the layers above the replica may call of the Branches.
type BranchesView interface {
	NoteRepeats(m *Mail) (marked bool)
	MarkPeersBranches()
	Hints() []format.Ref
	DropHints()
}
