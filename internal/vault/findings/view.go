package findings

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

// View is all that the layers above the replica may call of the List.
type View interface {
	Raised(kind Kind, device format.DeviceID) bool
	About(kind Kind, device format.DeviceID) *Finding
	Report(found Finding)
	Imply(func() []Finding)
	Newest() []Finding
	Acknowledge(id string) error
	AnswerAbout(removed ...format.DeviceID)
	InheritNotices(earlier []Finding)
	AnswerRemoval(removal *format.Revision)
	Distrust(mailbox wire.Server)
	Unreliable(mailbox wire.Server) bool
	NoteAnswer(mailbox wire.Server, message wire.Message)
}
