package sim

import (
	"hash/maphash"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/model"
)

// A device with holes waits a week for a silent peer. The checks go by what the network has carried, and not
// by the device's own account of it.

const holesWait = 7 * env.Day

var packetSeed = maphash.MakeSeed()

// hearing is when the latest thing that has reached a device from a peer was sent, and when it first came.
type hearing struct{ sent, came time.Duration }

func (d *device) utter(data []byte) {
	key := maphash.Bytes(packetSeed, data)
	if _, repeated := d.w.model.Genuine[key]; !repeated {
		d.w.model.Genuine[key] = model.Utterance{By: d.ID, At: d.w.env.Now}
	}
}

// overhear notes whose words a message brings, and reports false for a packet that no device sent.
func (d *device) overhear(m wire.Message) bool {
	recognise := func(data []byte) bool {
		u, sent := d.w.model.Genuine[maphash.Bytes(packetSeed, data)]
		if sent {
			d.hear(u)
		}
		return sent
	}
	switch m := m.(type) {
	case *wire.Packet:
		return recognise(m.Data)
	case *wire.CheckedIn:
		for _, slot := range m.Slots {
			if len(slot.Head) > 0 {
				recognise(slot.Digest[:])
			}
		}
	}
	return true
}

func (d *device) hear(u model.Utterance) {
	if u.At > d.heard[u.By].sent {
		d.heard[u.By] = hearing{u.At, d.w.env.Now}
	}
}

// hasAwaited reports whether a device has had holes for a week, and nothing that a peer sent meanwhile.
func (d *device) hasAwaited(peer *device) bool {
	lived := d.Disk.Age-d.Disk.WholeAge > holesWait-model.AgeSlack // Time in which it was off does not count.
	return lived && d.w.env.Now-max(d.WholeAt, d.heard[peer.ID].sent) > holesWait
}

// mayAwait reports whether a device has yet to live through a week of holes, or to go a week without word of a peer.
func (d *device) mayAwait(peer format.DeviceID) bool {
	return d.Disk.Age-d.Disk.WholeAge <= holesWait+model.AgeSlack || d.w.env.Now-d.heard[peer].came <= holesWait
}
