package records

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// replacedWhileHeld has a phone write, and a laptop write over that. It returns the laptop, with the phone's edits held.
func replacedWhileHeld(t *testing.T, write func(phone *device)) (laptop *device, all []Batch) {
	laptop, phone := pair(t)
	seq := phone.seq
	write(phone)
	meet(laptop, phone)
	laptop.set("site", "password", "latest")
	laptop.attachText("site", "codes", "latest")
	all = laptop.batches
	laptop.hold(phone, seq)
	return laptop, all
}

func (d *device) attachText(path, name, text string) {
	f := must(Seal(strings.NewReader(text), d.random, func([]byte) error { return nil }))
	d.save(d.Attach(d.now, d.random, path, name, f))
}

func lifted(base Base) Base {
	base.Lifted = func(Origin) bool { return true }
	return base
}

func TestValuesThatWereReplacedWhileHeldJoinTheHistoryWhenTheyApply(t *testing.T) {
	laptop, all := replacedWhileHeld(t, func(phone *device) {
		phone.set("site", "password", "the phone's")
		phone.attachText("site", "codes", "the phone's")
		phone.save(phone.Detach(phone.now, phone.random, "site", "codes"))
	})
	// The second checkpoint is made from the first.
	base := checkpoint(t, laptop.batches, checkpoint(t, laptop.batches))
	stillHeld := load(t, nil, base)
	equal(t, "what is shown while they are held", present(t, stillHeld), present(t, laptop.State))
	equal(t, "the history while they are held", must(stillHeld.History("site")), must(laptop.History("site")))

	whole := load(t, all)
	equal(t, "the history once they apply", must(load(t, nil, lifted(base)).History("site")), must(whole.History("site")))
	equal(t, "the chunks that are kept", stillHeld.Attachments(), whole.Attachments())
}

func TestAPurgeErasesValuesThatWereReplacedWhileHeld(t *testing.T) {
	laptop, _ := replacedWhileHeld(t, func(phone *device) {
		phone.set("site", "password", "the phone's")
		phone.attachText("site", "codes", "the phone's")
	})
	laptop.compact()
	laptop.purge("site")
	if snapshot, chunks := laptop.Snapshot(); bytes.Contains(snapshot, []byte("the phone's")) || len(chunks) > 0 {
		t.Errorf("the snapshot has a purged value, or some of %d chunks", len(chunks))
	}
}

func TestHeldValuesCrowdNothingOutOfTheHistory(t *testing.T) {
	laptop, phone := pair(t)
	padding := strings.Repeat("-", 200<<10)
	for i := range 6 {
		laptop.set("site", "password", fmt.Sprint(i, padding))
	}
	meet(laptop, phone)
	seq := phone.seq
	for i := range 2 * FormerDepth {
		phone.set("site", "password", fmt.Sprint("held ", i, padding))
	}
	meet(laptop, phone)
	laptop.set("site", "password", "latest")
	laptop.hold(phone, seq)
	before := idsOf(must(laptop.History("site")))
	laptop.compact()
	equal(t, "the history", idsOf(must(laptop.History("site"))), before)
}

func TestThePurgeOfAPartedTwinSparesValuesThatWereReplacedWhileHeld(t *testing.T) {
	for name, part := range map[string]func(*device){
		"trashed": func(d *device) { d.remove("site") },
		"moved":   func(d *device) { d.move("site", "elsewhere") },
	} {
		t.Run(name, func(t *testing.T) {
			laptop, _ := replacedWhileHeld(t, func(phone *device) { phone.set("site", "password", "the phone's") })
			tablet := newDevice(t, 3)
			tablet.set("site", "password", "the twin's")
			twin := must(tablet.Get("site")).ID
			part(tablet)
			laptop.receive(tablet.batches...)
			for _, r := range laptop.List(true) {
				if r.ID == twin {
					laptop.purge(r.Path)
				}
			}
			base := checkpoint(t, laptop.batches)
			equal(t, "the purged value is kept", bytes.Contains(base.Snapshot, []byte("the twin's")), false)
			history := texts(must(load(t, nil, lifted(base)).History("site")))
			equal(t, "the held value is kept", slices.Contains(history, "the phone's"), true)
		})
	}
}

func TestAPurgeOfTiedTwinsErasesValuesThatWereReplacedWhileHeld(t *testing.T) {
	for _, outlived := range []bool{false, true} {
		laptop, phone := twinned(t)
		phone.set("new", "password", "the phone's")
		meet(laptop, phone)
		laptop.set("new", "password", "latest")
		tablet := newDevice(t, 3)
		tablet.receive(laptop.batches...)
		laptop.hold(phone, 0)
		laptop.purge("new")
		if outlived {
			tablet.set("new", "note", "concurrent")
			laptop.receive(tablet.batches...)
		}
		snapshot, _ := laptop.Snapshot()
		for _, secret := range []string{"from a", "from b", "the phone's", "latest"} {
			equal(t, secret+" in the snapshot", bytes.Contains(snapshot, []byte(secret)), false)
		}
	}
}
