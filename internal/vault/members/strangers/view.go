package strangers

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/members/membership"
)

// View is all that the layers above the replica may call of the List.
type View interface {
	Outsiders() *format.Outsiders
	Unapproved() (members []*membership.Member)
	AwaitsApproval() bool
	Listed() []*membership.Member
	Find(id format.DeviceID) *membership.Member
	NeedsRoll() bool
	DoubtPairedBy(removed ...format.DeviceID)
	Doubted() (ousted, kept []format.DeviceID)
	InheritDoubts(ousted, kept []format.DeviceID)
	Vouch(ids ...format.DeviceID) (doubted bool)
}
