package joining

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
)

// View is all that the layers above the replica may call of the Progress.
type View interface {
	HoldsHandOver(id format.DeviceID) bool
	SponsorHoldsHandOver() bool
	SponsorWaitLeft() time.Duration
	Missing() int
	Reached(id format.DeviceID, frontier []format.Ref) bool
	LacksParts(id format.DeviceID) bool
	AwaitsSponsor() bool
}
