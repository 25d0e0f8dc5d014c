package records_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// outsideTrash describes the records outside the trash.
func outsideTrash(d *recordstest.Device) (all []string) {
	for _, r := range recordstest.Present(d.T, d.State).Records {
		if !r.Trashed {
			all = append(all, fmt.Sprint(r.Path, r.Fields, r.Files, r.Archived, r.Conflicts, r.Created, r.Modified))
		}
	}
	return all
}

func TestThePurgeOfAHistoryChangesNothingThatCrossesIt(t *testing.T) {
	for name, cross := range map[string]func(*recordstest.Device){
		"set":         func(d *recordstest.Device) { d.Set("site", "password", "new") },
		"rm --field":  func(d *recordstest.Device) { unset(d, "password") },
		"rm":          func(d *recordstest.Device) { d.Remove("site") },
		"mv":          func(d *recordstest.Device) { d.Move("site", "other") },
		"attach":      func(d *recordstest.Device) { d.AttachText("site", "scan", "new") },
		"purge":       func(d *recordstest.Device) { d.Purge("site") },
		"trash empty": func(d *recordstest.Device) { d.Remove("site"); d.Purge("site") },
	} {
		for _, robbed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", with a discarded value: ", robbed), func(t *testing.T) {
				a, b := recordstest.Pair(t)
				a.Set("site", "notes", "PIN 1234")
				a.AttachText("site", "scan", "old")
				recordstest.Meet(a, b)
				if a.Set("site", "notes", "nothing"); robbed {
					recordstest.Meet(a, b) // Otherwise see TestACopyThatCrossesAPurgeIsNotCurrent.
					a.RobbedAt(50)
					a.Discard(a.Held()...)
				}
				cross(b)
				var want []string
				eachMerge(t, a, b, func(d *recordstest.Device) { want = outsideTrash(d) })
				a.PurgeHistory("site")
				eachMerge(t, a, b, func(d *recordstest.Device) {
					recordstest.Equal(t, "records", outsideTrash(d), want)
					recordstest.Equal(t, "keeps an old value", d.Keeps("PIN") || d.Keeps("thief"), false)
				})
			})
		}
	}
}

func TestThePurgeOfAHistoryVouchesForNoValue(t *testing.T) {
	a, thief := recordstest.Pair(t)
	thief.Set("site", "password", "the thief's")
	recordstest.Meet(a, thief)
	a.PurgeHistory("site")
	last := a.Log(0)[0]
	recordstest.Equal(t, "the log", []any{last.Origin.Author, last.Action, last.Purged}, []any{thief.ID, "edit", true})
	a.Hold(thief, 0)
	recordstest.Equal(t, "held", recordstest.Texts(a.Held()), []string{"the thief's"})
	a.Set("site", "password", "newer")
	a.AcceptAllHeld()
	a.WantCounts(1, 1, 0)
}

func TestAHeldPurgeOfAHistoryMustBeMadeAgain(t *testing.T) {
	for _, settle := range []func(*records.State, int64, io.Reader, ...string) (records.Draft, error){edit.Accept, edit.Choose} {
		a, thief := recordstest.Pair(t)
		thief.Set("site", "password", "second")
		thief.PurgeHistory("site")
		a.Receive(thief.Batches...)
		a.Hold(thief, 0)
		check := func(d *recordstest.Device) {
			_, err := settle(d.State, d.Now, d.Random, recordstest.IDsOf(d.Held())...)
			recordstest.Equal(t, "refused", errors.Is(err, records.ErrInvalid), true)
			d.AcceptAllHeld()
			wantOld(t, d, "first")
			d.PurgeAgain()
			d.Want("site", "username", "me", "password", "second")
			d.WantCounts(1, 0, 0)
			recordstest.Equal(t, "keeps the old value", d.Keeps("first"), false)
		}
		eachMerge(t, a, a, check)
		check(recordstest.Moved(t, 3, recordstest.Former(a.State)))
	}
}

func TestAPurgedHistoryComesBackOnceAndSoDoesItsRecord(t *testing.T) {
	a, _ := recordstest.Pair(t)
	bringBack := func() (to []string) {
		a.Compact()
		v := transfer.SearchPurged(a.State)
		for _, b := range a.Batches {
			v.AddEdit(b)
		}
		draft, done, err := v.Unpurge(a.Now, a.Random, transfer.Unpurging{Holds: recordstest.StoresAll})
		a.Save(draft, err)
		for _, r := range done {
			to = append(to, r.To)
		}
		return to
	}
	a.Set("site", "password", "second")
	a.PurgeHistory("site")
	recordstest.Equal(t, "brought back", bringBack(), []string{"site (2)"})
	recordstest.Equal(t, "with its history", slices.Contains(recordstest.Texts(recordstest.Must(a.History("site (2)"))), "first"), true)
	recordstest.Equal(t, "brought back again", bringBack(), []string(nil))
	a.Purge("site")
	recordstest.Equal(t, "after a whole purge", bringBack(), []string{"site"})
}

func TestHousekeepingIsNoCreationAndIsNotUndone(t *testing.T) {
	a, _ := recordstest.Pair(t)
	moved := recordstest.Moved(t, 3, recordstest.Former(a.State))
	// Release 0.6.0 purged a history by writing the record anew.
	a.Save(edit.Draft(a.State, a.Now, a.Random, func(e *edit.Editor) error {
		r := a.Lookup("site")
		h := e.Header(r.ID(), 1)
		h.Flags = codec.ChangeAfterPurge
		for _, w := range r.Heads(nil) {
			e.Emit(h, []edit.Staged{{Cell: w.Cell, Fresh: true}}, nil)
		}
		e.EmitPurge(r.ID(), []codec.ChangeID{r.Changes.ID()})
		return nil
	}))
	for _, d := range []*recordstest.Device{a, moved} {
		d.Compact()
		d.Want("site", "username", "me", "password", "first")
		recordstest.Equal(t, "action", d.Log(0)[0].Action, "copy")
		_, err := edit.Undo(d.State, d.Now, d.Random, d.Origins("site")[0].Rev.String())
		recordstest.Equal(t, "refused", errors.Is(err, records.ErrInvalid), true)
	}
}

// acceptedTwice returns two devices that have each accepted the password "exposed".
func acceptedTwice(t *testing.T) (laptop, desk *recordstest.Device) {
	laptop, phone := recordstest.Pair(t)
	desk = recordstest.NewDevice(t, 3)
	phone.Set("site", "password", "exposed")
	for i := range 5 {
		desk.Set("other", "password", fmt.Sprint(i))
	}
	for _, d := range []*recordstest.Device{laptop, desk} {
		d.Receive(phone.Batches...)
		d.Hold(phone, 0)
		d.AcceptAllHeld()
	}
	return laptop, desk
}

func TestTwoAcceptancesOfOneWriteAreOne(t *testing.T) {
	laptop, desk := acceptedTwice(t)
	changed := laptop.Set("site", "password", "changed")
	eachMerge(t, laptop, desk, func(d *recordstest.Device) {
		d.Want("site", "username", "me", "password", "changed")
		d.WantCounts(2, 0, 0)
		d.PurgeHistory("site")
		d.Reload()
		d.Want("site", "username", "me", "password", "changed")
		recordstest.Equal(t, "keeps it after a purge", d.Keeps("exposed"), false)
	})
	eachMerge(t, laptop, desk, func(d *recordstest.Device) {
		d.Undo(changed)
		d.Want("site", "username", "me", "password", "exposed")
		d.WantCounts(2, 0, 0)
	})

	laptop.PurgeHistory("site")
	eachMerge(t, laptop, desk, func(d *recordstest.Device) {
		d.Want("site", "username", "me", "password", "changed")
		d.WantCounts(2, 0, 0)
	})

	laptop, desk = acceptedTwice(t)
	laptop.Remove("site")
	eachMerge(t, laptop, desk, func(d *recordstest.Device) { recordstest.Equal(t, "paths", d.Paths(false), []string{"other"}) })
}

func TestARepeatedPurgeEndsAnOutdatedAcceptance(t *testing.T) {
	laptop, desk := acceptedTwice(t)
	laptop.Set("site", "password", "changed")
	tablet := recordstest.NewDevice(t, 4)
	tablet.Receive(laptop.Batches...)
	tablet.Purge("site")
	purge := tablet.Newest()
	purge.Held = true
	desk.Receive(append(laptop.Batches, purge)...)
	desk.PurgeAgain()
	recordstest.Equal(t, "keeps it", desk.Keeps("exposed"), false)
}

func TestAnAcceptedEditKeepsItsDatesAndVersions(t *testing.T) {
	a, phone := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	phone.Load(transfer.Entry{
		Path: "bank", Fields: map[string]string{"notes": "n", "password": "p", "username": "ann"}, Created: 1000, Modified: 3000,
		History: []transfer.Past{{Time: 2000, Fields: map[string]string{"password": "o", "username": "ann"}}},
	})
	a.Receive(phone.Batches...)
	a.Hold(phone, 0)
	a.AcceptAllHeld()
	eachMerge(t, a, a, func(d *recordstest.Device) {
		recordstest.Equal(t, "export", transfer.Export(d.State), transfer.Export(phone.State))
	})
}

func TestAnAcceptedRecordTakesNoPathFromAnother(t *testing.T) {
	for savedAt, want := range map[string][]string{"bank": {"bank"}, "elsewhere": {"bank", "bank (2)"}} {
		recordstest.EachOrder(t, func(a, phone *recordstest.Device) {
			phone.Set("bank", "password", "dead")
			a.Receive(phone.Batches...)
			a.Hold(phone, 0)
			a.Now += 5000
			if a.Set(savedAt, "password", "new"); savedAt != "bank" {
				a.Move(savedAt, "bank")
			}
			a.AcceptAllHeld()
			a.Want("bank", "password", "new")
			recordstest.Equal(t, "paths", a.Paths(true), want)
			recordstest.Equal(t, "values", recordstest.StandingValues(a.State), []string{"dead", "new"})
		})
	}
}

func TestAFollowersDeleteAppliesOnceAcceptedAlsoAfterACheckpoint(t *testing.T) {
	laptop, phone := recordstest.Pair(t)
	phone.Now += 5000
	phone.Remove("site")
	phone.Compact()
	next := recordstest.Moved(t, 3, recordstest.Former(laptop.State))
	next.Bring(recordstest.Former(phone.State))
	next.AcceptAllHeld()
	next.WantCounts(0, 0, 0)
}
