package boxes

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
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
}
