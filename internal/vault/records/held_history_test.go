package records_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// replacedWhileHeld has a phone write, and a laptop write over that. It returns the laptop, with the phone's edits held.
func replacedWhileHeld(t *testing.T, write func(phone *recordstest.Device)) (laptop *recordstest.Device, all []records.Batch) {
	laptop, phone := recordstest.Pair(t)
	seq := phone.Seq
	write(phone)
	recordstest.Meet(laptop, phone)
	laptop.Set("site", "password", "latest")
	laptop.AttachText("site", "codes", "latest")
	all = laptop.Batches
	laptop.Hold(phone, seq)
	return laptop, all
}

func lifted(base records.Base) records.Base {
	base.Lifted = func(records.Origin) bool { return true }
	return base
}

func TestValuesThatWereReplacedWhileHeldJoinTheHistoryWhenTheyApply(t *testing.T) {
	laptop, all := replacedWhileHeld(t, func(phone *recordstest.Device) {
		phone.Set("site", "password", "the phone's")
		phone.AttachText("site", "codes", "the phone's")
		phone.Save(edit.Detach(phone.State, phone.Now, phone.Random, "site", "codes"))
	})
	// The second checkpoint is made from the first.
	base := recordstest.Checkpoint(t, laptop.Batches, recordstest.Checkpoint(t, laptop.Batches))
	stillHeld := recordstest.Load(t, nil, base)
	recordstest.Equal(t, "what is shown while they are held", recordstest.Present(t, stillHeld), recordstest.Present(t, laptop.State))
	recordstest.Equal(t, "the history while they are held", recordstest.Must(stillHeld.History("site")), recordstest.Must(laptop.History("site")))

	whole := recordstest.Load(t, all)
	recordstest.Equal(t, "the history once they apply", recordstest.Must(recordstest.Load(t, nil, lifted(base)).History("site")), recordstest.Must(whole.History("site")))
	recordstest.Equal(t, "the chunks that are kept", stillHeld.Attachments(), whole.Attachments())
}

func passwordsEver(d *recordstest.Device) (passwords []string) {
	history, _ := d.WholeHistory("site")
	for _, v := range history {
		if v.Field == "password" {
			passwords = append(passwords, fmt.Sprint(v.Value, " ", v.Unapplied))
		}
	}
	return passwords
}

func TestAValueThatWasReplacedWhileHeldIsListedUntilPurged(t *testing.T) {
	for _, purgedBefore := range []bool{false, true} {
		for _, compacts := range []bool{false, true} {
			t.Run(fmt.Sprint("history purged before ", purgedBefore, ", checkpoints ", compacts), func(t *testing.T) {
				laptop, phone := recordstest.Pair(t)
				compact := func() {
					if compacts {
						laptop.Compact()
					}
				}
				laptop.Set("site", "password", "earlier")
				if purgedBefore {
					laptop.PurgeHistory("site")
				}
				recordstest.Meet(laptop, phone)
				seq := phone.Seq
				phone.Set("site", "password", "one")
				phone.Set("site", "password", "two")
				recordstest.Meet(laptop, phone)
				laptop.Set("site", "password", "latest")
				laptop.Hold(phone, seq)
				compact()
				compact()
				recordstest.Equal(t, "the newest values", passwordsEver(laptop)[:2], []string{"latest false", "two true"})
				recordstest.Equal(t, "those before", passwordsEver(laptop)[2:4], []string{"one true", "earlier false"})
				laptop.PurgeHistory("site")
				compact()
				recordstest.Equal(t, "what a purge leaves", passwordsEver(laptop), []string{"latest false"})
			})
		}
	}
}

func TestAValueThatWasReplacedWhileHeldCanBeRestored(t *testing.T) {
	laptop, _ := replacedWhileHeld(t, func(phone *recordstest.Device) { phone.Set("site", "password", "the phone's") })
	laptop.Compact()
	history := recordstest.Must(laptop.WholeHistory("site"))
	held := history[slices.IndexFunc(history, func(v records.Value) bool { return v.Unapplied })]
	laptop.Save(edit.Choose(laptop.State, laptop.Now, laptop.Random, held.ID))
	r := recordstest.Must(laptop.Get("site"))
	recordstest.Equal(t, "the password and its conflicts", fmt.Sprint(r.Fields["password"], r.Conflicts), "the phone's[]")
	recordstest.Equal(t, "the newest values", passwordsEver(laptop)[:2], []string{"the phone's false", "latest false"})
}

func TestAMoveKeepsBothHalvesOfAHeldEditThatWasPartlyReplaced(t *testing.T) {
	laptop, _ := replacedWhileHeld(t, func(phone *recordstest.Device) {
		phone.Save(edit.Put(phone.State, phone.Now, phone.Random, edit.Change{Path: "site", Set: map[string]string{"password": "the phone's", "pin": "1234"}}))
	})
	next := recordstest.Moved(t, 20, recordstest.Former(laptop.State))
	recordstest.TellsTheSame(t, "after a move", next.State, laptop.State)
	recordstest.Equal(t, "held values", len(next.Held()), 1)
}

func TestAPurgeErasesValuesThatWereReplacedWhileHeld(t *testing.T) {
	laptop, _ := replacedWhileHeld(t, func(phone *recordstest.Device) {
		phone.Set("site", "password", "the phone's")
		phone.AttachText("site", "codes", "the phone's")
	})
	laptop.Compact()
	laptop.Purge("site")
	if snapshot, chunks := laptop.Snapshot(); bytes.Contains(snapshot, []byte("the phone's")) || len(chunks) > 0 {
		t.Errorf("the snapshot has a purged value, or some of %d chunks", len(chunks))
	}
}

func TestHeldValuesCrowdNothingOutOfTheHistory(t *testing.T) {
	laptop, phone := recordstest.Pair(t)
	padding := strings.Repeat("-", 200<<10)
	for i := range 6 {
		laptop.Set("site", "password", fmt.Sprint(i, padding))
	}
	recordstest.Meet(laptop, phone)
	seq := phone.Seq
	for i := range 2 * records.FormerDepth {
		phone.Set("site", "password", fmt.Sprint("held ", i, padding))
	}
	recordstest.Meet(laptop, phone)
	laptop.Set("site", "password", "latest")
	laptop.Hold(phone, seq)
	before := recordstest.IDsOf(recordstest.Must(laptop.History("site")))
	laptop.Compact()
	recordstest.Equal(t, "the history", recordstest.IDsOf(recordstest.Must(laptop.History("site"))), before)
}

func TestThePurgeOfAPartedTwinSparesValuesThatWereReplacedWhileHeld(t *testing.T) {
	for name, part := range map[string]func(*recordstest.Device){
		"trashed": func(d *recordstest.Device) { d.Remove("site") },
		"moved":   func(d *recordstest.Device) { d.Move("site", "elsewhere") },
	} {
		t.Run(name, func(t *testing.T) {
			laptop, _ := replacedWhileHeld(t, func(phone *recordstest.Device) { phone.Set("site", "password", "the phone's") })
			tablet := recordstest.NewDevice(t, 3)
			tablet.Set("site", "password", "the twin's")
			twin := recordstest.Must(tablet.Get("site")).ID
			part(tablet)
			laptop.Receive(tablet.Batches...)
			for _, r := range laptop.List(true) {
				if r.ID == twin {
					laptop.Purge(r.Path)
				}
			}
			base := recordstest.Checkpoint(t, laptop.Batches)
			recordstest.Equal(t, "the purged value is kept", bytes.Contains(base.Snapshot, []byte("the twin's")), false)
			history := recordstest.Texts(recordstest.Must(recordstest.Load(t, nil, lifted(base)).History("site")))
			recordstest.Equal(t, "the held value is kept", slices.Contains(history, "the phone's"), true)
		})
	}
}

func TestAPurgeOfTiedTwinsErasesValuesThatWereReplacedWhileHeld(t *testing.T) {
	for _, outlived := range []bool{false, true} {
		laptop, phone := twinned(t)
		phone.Set("new", "password", "the phone's")
		recordstest.Meet(laptop, phone)
		laptop.Set("new", "password", "latest")
		tablet := recordstest.NewDevice(t, 3)
		tablet.Receive(laptop.Batches...)
		laptop.Hold(phone, 0)
		laptop.Purge("new")
		if outlived {
			tablet.Set("new", "note", "concurrent")
			laptop.Receive(tablet.Batches...)
		}
		snapshot, _ := laptop.Snapshot()
		for _, secret := range []string{"from a", "from b", "the phone's", "latest"} {
			recordstest.Equal(t, secret+" in the snapshot", bytes.Contains(snapshot, []byte(secret)), false)
		}
	}
}
