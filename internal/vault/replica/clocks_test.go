package replica_test

import (
	"fmt"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
)

// measures has a device read the clock of a peer, with each so far ahead of the true time.
func (d *device) measures(own time.Duration, peer *device, peers time.Duration) {
	say := func(from *device, at time.Duration, to *device, by time.Duration) {
		var letter []byte
		d.vault.at(at, func() {
			from.Tick()
			from.Restate()
			letter = from.Seal(&format.Letter{Statement: from.Statement().Raw}, to.keys.Identity.LinkDH)
			from.commit()
		})
		d.vault.at(by, func() { to.reads(letter) })
	}
	say(d, own, peer, peers)
	say(peer, peers, d, own)
}

func (d *device) reads(letter []byte) {
	d.Tick()
	m, err := d.Open(letter)
	d.vault.ok(err)
	if d.Vet(m, true) {
		d.Take(m)
	}
	d.commit()
}

// hearsRemovals gives a device the removals that another holds, and no statement.
func (d *device) hearsRemovals(from *device) {
	from.send(d, from.Enclose(new(format.Letter), from.Roster().Of(format.Remove), nil))
}

func (d *device) hasKept() bool { return len(d.Roster().Of(format.Keep)) > 0 }

// The nas has each edit before it hears of the removal. Only what the remover had decides, however the clocks stand.
func TestNoClockMovesACut(t *testing.T) {
	t.Parallel()
	for kind, remove := range map[string]func(*device, format.DeviceID){"plain": (*device).removes, "paper": (*device).overrules} {
		for _, c := range []struct {
			remover, nas time.Duration
			measured     bool
		}{
			{}, {remover: 2 * time.Hour}, {remover: 2 * time.Hour, measured: true}, {remover: -2 * time.Hour},
			{remover: -2 * time.Hour, measured: true}, {nas: -24 * time.Hour}, {nas: -24 * time.Hour, measured: true},
		} {
			t.Run(fmt.Sprintf("%s %+v", kind, c), func(t *testing.T) {
				v, d := newVault(t, 3)
				laptop, phone, nas := d[0], d[1], d[2]
				if c.measured {
					nas.measures(c.nas, laptop, c.remover)
				}
				edit := func(path string) {
					phone.put(path)
					v.at(c.nas, func() { phone.tell(nas) })
					v.wall += time.Minute.Milliseconds()
				}
				edit("seen")
				phone.tell(laptop)
				edit("missed")
				v.at(c.remover, func() { remove(laptop, phone.ID()) })
				edit("late")
				v.at(c.nas, func() { nas.hearsRemovals(laptop) })
				meet(laptop, nas)
				for _, survivor := range []*device{laptop, nas.reopened()} {
					survivor.expect("seen")
					if survivor.expectHeld("late", "missed"); survivor.hasKept() {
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
	for name, readings := range map[string]func(laptop, phone *device){
		"before a slip": func(laptop, phone *device) {
			laptop.measures(0, phone, slow)
			laptop.vault.at(-step, laptop.commit)
		},
		"before a slip and in it": func(laptop, phone *device) {
			laptop.measures(0, phone, slow)
			laptop.measures(-step, phone, slow)
		},
		"after a fast clock was put right": func(laptop, phone *device) {
			laptop.measures(step, phone, slow)
			laptop.measures(0, phone, slow)
		},
	} {
		v, d := newVault(t, 2)
		laptop, phone := d[0], d[1]
		readings(laptop, phone)
		v.wall += 2 * step.Milliseconds()
		laptop.commit()
		made := laptop.Timeline.MadeAt(records.Origin{Author: phone.ID(), Time: v.wall + slow.Milliseconds()})
		if off := time.Duration(made-v.wall) * time.Millisecond; off.Abs() > time.Second {
			t.Errorf("measured %s: an edit's time is off by %v", name, off)
		}
	}
}
