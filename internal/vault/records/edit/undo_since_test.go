package edit_test

import (
	"errors"
	"strings"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func wantRefusal(t *testing.T, d *recordstest.Device, reason string, edits ...string) {
	t.Helper()
	if _, err := edit.Undo(d.State, d.Now, d.Random, edits...); !errors.Is(err, records.ErrInvalid) || !strings.Contains(err.Error(), reason) {
		t.Fatalf("undo gave %v, want a refusal with %q", err, reason)
	}
}

func TestUndoLeavesAnEqualValueThatWasSavedSince(t *testing.T) {
	for name, write := range map[string]func(d *recordstest.Device, value string){
		"field":      func(d *recordstest.Device, value string) { d.Set("site", "password", value) },
		"attachment": func(d *recordstest.Device, value string) { d.AttachText("site", "key", value) },
		"path":       func(d *recordstest.Device, value string) { d.Move(d.Paths(true)[0], value) },
		"archive": func(d *recordstest.Device, value string) {
			d.Save(edit.Archive(d.State, d.Now, d.Random, "site", value == "b"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			laptop, phone := recordstest.Pair(t)
			write(phone, "b")
			recordstest.Meet(laptop, phone)
			write(laptop, "c")
			write(laptop, "b")
			wantRefusal(t, laptop, "changed again since", phone.LastEdit())

			write(laptop, "d")
			laptop.Undo(laptop.LastEdit()) // What it puts back is the laptop's save.
			laptop.Compact()
			wantRefusal(t, laptop, "changed again since", phone.LastEdit())
		})
	}
}

func TestUndoLeavesTheOwnersChoice(t *testing.T) {
	laptop, phone := recordstest.Pair(t)
	laptop.Set("site", "password", "the laptop's")
	phone.Now += 9000
	made := phone.Set("site", "password", "the phone's")
	recordstest.Meet(laptop, phone)
	laptop.Choose(laptop.Conflicts()[0].Values[0])
	laptop.Want("site", "username", "me", "password", "the phone's")
	wantRefusal(t, laptop, "changed again since", made)
}

func TestEditsCanBeUndoneOneAfterAnotherAcrossCheckpoints(t *testing.T) {
	d, _ := recordstest.PairOf(t)
	edits := []string{d.Set("bank", "password", "b"), d.Set("bank", "password", "c"), d.Set("bank", "password", "d")}
	for i, want := range []string{"c", "b", "old"} {
		d.Undo(edits[2-i])
		d.Compact()
		d.Want("bank", "password", want)
	}
}

func TestUndoDoesNotStopAtItsOwnEditsValueThatWasPutBack(t *testing.T) {
	d, _ := recordstest.PairOf(t)
	first := d.Set("bank", "password", "the thief's")
	d.Undo(d.Set("bank", "password", "a slip"))
	d.Undo(first, d.Set("bank", "password", "the thief's second"))
	d.Want("bank", "password", "old")
}

func TestUndoNamesTheEditThatMadeTheSameChange(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	entry := transfer.Entry{Path: "bank", Fields: map[string]string{"password": "secret"}}
	ours, _ := a.Load(entry)
	theirs, _ := b.Load(entry)
	recordstest.Meet(a, b)
	wantRefusal(t, a, theirs[:16], ours)
	a.Undo(ours, theirs[:16])
	a.WantCounts(0, 0, 0)
}

func TestUndoPutsBackAnAcceptanceThatTheEditOutdated(t *testing.T) {
	laptop, phone := recordstest.PairOf(t)
	phone.Set("bank", "password", "accepted")
	recordstest.Meet(laptop, phone)
	form := edit.Change{Path: "bank", Set: map[string]string{"password": "a slip"}, Base: recordstest.Must(laptop.Get("bank")).Version}
	laptop.Hold(phone, 0)
	laptop.AcceptAllHeld()
	slip := laptop.Save(edit.Put(laptop.State, laptop.Now, laptop.Random, form))
	laptop.WantCounts(1, 0, 0)
	laptop.Undo(slip)
	laptop.Want("bank", "password", "accepted")
}
