package records

import (
	"bytes"
	"fmt"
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
	for i := range 2 * HistoryDepth {
		phone.set("site", "password", fmt.Sprint("held ", i, padding))
	}
	meet(laptop, phone)
	laptop.set("site", "password", "latest")
	laptop.hold(phone, seq)
	before := idsOf(must(laptop.History("site")))
	if snapshot, _ := laptop.Snapshot(); len(snapshot) > HistoryBytes+PieceSize {
		t.Errorf("the snapshot has %d bytes", len(snapshot))
	}
	laptop.compact()
	equal(t, "the history", idsOf(must(laptop.History("site"))), before)
}
