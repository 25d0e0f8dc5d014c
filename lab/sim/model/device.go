package model

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
)

// Device is as much of a device as the checks look at.
type Device struct {
	Clock             func() time.Time // the true time
	Name              string
	Core              *core.Core // nil while stopped
	ID                format.DeviceID
	Disk              *Disk
	Skew              time.Duration
	WholeAt           time.Duration // when it last began a step with no holes
	Locked            bool
	TakingBack        bool // from its attic
	Stolen, Destroyed bool
	Fooled            bool                     // it has at some time rested on a false checkpoint
	Joining           bool                     // as of its last commit
	Forged            []wire.Path              // where forgeries came from since the last flush
	Flagged           map[format.DeviceID]bool // the peers with which it has flagged a divergence, and not agreed since
	OwedFlags         []owedFlag
	Stated            uint64 // the counter of its latest statement that a peer has taken in
}

func (d *Device) Wall() time.Time { return d.Clock().Add(d.Skew) }
