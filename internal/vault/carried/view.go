package carried

import "keystead.example/keystead/internal/proto/format"

// View is all that the layers above the replica may call of the List.
type View interface {
	Predecessors() (ids []format.DeviceID)
	AsksForPredecessors() bool
	HandingOver() bool
	HasLoose() bool
	Loose() (parked []*format.Revision)
	HandedOver(id format.DeviceID) (brought []format.Brought, ok bool)
	NameOf(id format.DeviceID) string
}
