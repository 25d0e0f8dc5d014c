// Package pair has the two sides of a pairing: Invite and Join. Package pairing has the code and the messages.
package pair

import (
	"context"
	"errors"
	"time"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/wording"
	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
)

const (
	codeLifetime = 10 * time.Minute
	// requestEvery is how often a newcomer repeats itself.
	requestEvery = 250 * time.Millisecond
	// refusalWait is how long a sponsor that has refused stays to say so again, since a packet may be lost.
	refusalWait = 4 * requestEvery
	// newcomerSilence is how long a sponsor whose owner has confirmed waits for the newcomer to ask again.
	newcomerSilence = 15 * time.Second
	// A sponsor gives up an admitted newcomer after so many pauses, of this length, in which it has sent nothing.
	newcomerPauses, newcomerPause = 4, 30 * time.Second
	// tellWait is the longest that a sponsor stays to pass a pairing on.
	tellWait = 3 * time.Second
)

// handOverWait is how long each side of a pairing waits for the other's part in a hand-over. Past
// that it completes with the next sync, and is announced like a pairing.
const handOverWait = 30 * time.Second

// awaitHandOver waits a while for a device's hand-over and then for done, and returns what it brought, or nil.
func awaitHandOver(ctx context.Context, d *driver.Driver, id format.DeviceID, done func(*core.Core) bool) (h *wording.HandOver) {
	ctx, cancel := context.WithTimeout(ctx, handOverWait)
	defer cancel()
	_ = d.Await(ctx, func(c *core.Core) bool { // The pairing stands either way.
		h = wording.HandedOver(c, id)
		return h != nil && done(c)
	})
	return h
}

var (
	errPairingPacket    = errors.New("a pairing message that is forged or altered")
	errOutdatedNewcomer = errors.New("the new device runs an earlier release: upgrade Keystead there, and pair it again")
)

// rejectPairing logs a packet that came by a pairing's server and did not open.
func rejectPairing(d *driver.Driver, e paths.Event) {
	if _, ok := e.Message.(*wire.Packet); ok && e.Path.Role != wire.Direct {
		d.Rejections().Add([]core.Rejection{{Path: e.Path, Err: errPairingPacket}})
	}
}
