package boxes

import (
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/peering/mail"
)

// View is all that the layers above the replica may call of the Boxes.
type View interface {
	Box(name wire.Name) *Box
	LastReceipt(name wire.Name) (format.Receipt, bool)
	KeepBoxes(inUse map[wire.Name]bool)
	OuterVisits() OuterVisits
	SetOuterVisits(visits OuterVisits)
	Resumed(name wire.Name) uint64
	AllowDeposits(name wire.Name)
	NoteHead(box *Box, place crypt.Secret, slot *wire.Slot, m *mail.Mail)
	OwnLinkKeys() []format.PublicKey
	WasOwnKey(key format.PublicKey) bool
	NoteFormerKeys(keys []format.PublicKey)
	MayBeMet(u Unmet) bool
	HasUnmet() bool
	HasUnopened() bool
	NoteUnopened(id format.DeviceID, counter uint64)
	NoteUnopenedStranger()
}
