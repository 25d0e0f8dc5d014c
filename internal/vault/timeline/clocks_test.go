package timeline_test

import (
	"fmt"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// measures has a device read the clock of a peer, with each so far ahead of the true time.
func measures(d *replicatest.Device, own time.Duration, peer *replicatest.Device, peers time.Duration) {
	say := func(from *replicatest.Device, at time.Duration, to *replicatest.Device, by time.Duration) {
		var letter []byte
		d.World.At(at, func() {
			from.Tick()
			from.Restate()
			letter = from.Envelopes.Seal(&format.Letter{Statement: from.Statement().Raw}, to.Keys.Identity.LinkDH)
			from.Step()
		})
		d.World.At(by, func() { reads(to, letter) })
	}
	say(d, own, peer, peers)
	say(peer, peers, d, own)
}

func reads(d *replicatest.Device, letter []byte) {
	d.Tick()
	m, err := d.Envelopes.Open(letter)
	d.World.OK(err)
	if d.Vet(m, true) {
		d.Take(m)
	}
	d.Step()
}

// The nas has each edit before it hears of the removal. Only what the remover had decides, however the clocks stand.
func TestNoClockMovesACut(t *testing.T) {
	t.Parallel()
	for kind, remove := range map[string]func(*replicatest.Device, format.DeviceID){"plain": (*replicatest.Device).Removes, "paper": (*replicatest.Device).Overrules} {
		for _, c := range []struct {
			remover, nas time.Duration
			measured     bool
		}{
			{}, {remover: 2 * time.Hour}, {remover: 2 * time.Hour, measured: true}, {remover: -2 * time.Hour},
			{remover: -2 * time.Hour, measured: true}, {nas: -24 * time.Hour}, {nas: -24 * time.Hour, measured: true},
		} {
			t.Run(fmt.Sprintf("%s %+v", kind, c), func(t *testing.T) {
				v, d := replicatest.NewVault(t, 3)
				laptop, phone, nas := d[0], d[1], d[2]
				if c.measured {
					measures(nas, c.nas, laptop, c.remover)
				}
				edit := func(path string) {
					phone.Put(path)
					v.At(c.nas, func() { phone.Tell(nas) })
					v.Wall += time.Minute.Milliseconds()
				}
				edit("seen")
				phone.Tell(laptop)
				edit("missed")
				v.At(c.remover, func() { remove(laptop, phone.ID()) })
				edit("late")
				v.At(c.nas, func() { nas.HearsRemovals(laptop) })
				replicatest.Meet(laptop, nas)
				for _, survivor := range []*replicatest.Device{laptop, nas.Reopened()} {
					survivor.Expect("seen")
					if survivor.ExpectHeld("late", "missed"); survivor.HasKept() {
						t.Error("a keep was signed")
					}
				}
			})
		}
	}
}

func TestTheEndOfASlipLeavesTheSkewThatARightClockMeasured(t *testing.T) {
	t.Parallel()
	const slow, step = -2 * time.Hour, 24 * time.Hour
	for name, readings := range map[string]func(laptop, phone *replicatest.Device){
		"before a slip": func(laptop, phone *replicatest.Device) {
			measures(laptop, 0, phone, slow)
			laptop.World.At(-step, laptop.Step)
		},
		"before a slip and in it": func(laptop, phone *replicatest.Device) {
			measures(laptop, 0, phone, slow)
			measures(laptop, -step, phone, slow)
		},
		"after a fast clock was put right": func(laptop, phone *replicatest.Device) {
			measures(laptop, step, phone, slow)
			measures(laptop, 0, phone, slow)
		},
	} {
		v, d := replicatest.NewVault(t, 2)
		laptop, phone := d[0], d[1]
		readings(laptop, phone)
		v.Wall += 2 * step.Milliseconds()
		laptop.Step()
		made := laptop.Timeline.MadeAt(records.Origin{Author: phone.ID(), Time: v.Wall + slow.Milliseconds()})
		if off := time.Duration(made-v.Wall) * time.Millisecond; off.Abs() > time.Second {
			t.Errorf("measured %s: an edit's time is off by %v", name, off)
		}
	}
}
