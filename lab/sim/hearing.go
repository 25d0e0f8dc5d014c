package sim

import (
	"hash/maphash"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

// A device with holes waits a week for a silent peer. The checks go by what the network has carried, and not
// by the device's own account of it.

const holesWait = 7 * day

var packetSeed = maphash.MakeSeed()

// utterance is who sent something, and when.
type utterance struct {
	by format.DeviceID
	at time.Duration
}

// hearing is when the latest thing that has reached a device from a peer was sent, and when it first came.
type hearing struct{ sent, came time.Duration }

func (d *device) utter(data []byte) {
	key := maphash.Bytes(packetSeed, data)
	if _, repeated := d.w.genuine[key]; !repeated {
		d.w.genuine[key] = utterance{d.id, d.w.now}
	}
}

// overhear notes whose words a message brings, and reports false for a packet that no device sent.
func (d *device) overhear(m wire.Message) bool {
	recognise := func(data []byte) bool {
		u, sent := d.w.genuine[maphash.Bytes(packetSeed, data)]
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

func (d *device) hear(u utterance) {
	if u.at > d.heard[u.by].sent {
		d.heard[u.by] = hearing{u.at, d.w.now}
	}
}

// hasAwaited reports whether a device has had holes for a week, and nothing that a peer sent meanwhile.
func (d *device) hasAwaited(peer *device) bool {
	lived := d.disk.age-d.disk.wholeAge > holesWait-ageSlack // Time in which it was off does not count.
	return lived && d.w.now-max(d.wholeAt, d.heard[peer.id].sent) > holesWait
}

// mayAwait reports whether a device has yet to live through a week of holes, or to go a week without word of a peer.
func (d *device) mayAwait(peer format.DeviceID) bool {
	return d.disk.age-d.disk.wholeAge <= holesWait+ageSlack || d.w.now-d.heard[peer].came <= holesWait
}
