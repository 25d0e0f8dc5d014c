package records_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// eachMerge checks what two devices come to, with a checkpoint before they meet on neither, either or both, and with one after.
func eachMerge(t *testing.T, a, b *recordstest.Device, check func(d *recordstest.Device)) {
	t.Helper()
	ours, theirs := recordstest.Checkpoint(t, a.Batches), recordstest.Checkpoint(t, b.Batches)
	both := recordstest.Checkpoint(t, slices.Concat(a.Batches, b.Batches))
	for _, bases := range [][]records.Base{nil, {ours}, {theirs}, {ours, theirs}, {both}} {
		d := recordstest.NewDevice(t, 30)
		d.Receive(slices.Concat(a.Batches, b.Batches)...)
		d.State, d.Now = recordstest.Load(t, recordstest.Above(d.Batches, bases...), bases...), max(a.Now, b.Now)
		check(d)
	}
}

func unset(d *recordstest.Device, field string) {
	d.Save(edit.Put(d.State, d.Now, d.Random, edit.Change{Path: "site", Unset: []string{field}}))
}

// wantOld requires a value in the history and the export, also after a move.
func wantOld(t *testing.T, d *recordstest.Device, value string) {
	t.Helper()
	for _, s := range []*records.State{d.State, recordstest.Moved(t, 31, recordstest.Former(d.State)).State} {
		history, _ := s.WholeHistory("site")
		recordstest.Equal(t, value+" is an old value", slices.ContainsFunc(history, func(v records.Value) bool { return v.Value == value && v.Replaced }), true)
		recordstest.Equal(t, value+" is exported", strings.Contains(fmt.Sprint(transfer.Export(s)), value), true)
	}
}

func TestAPurgeLeavesInTheTrashAnOldValueThatItNeverSaw(t *testing.T) {
	for _, fromTrash := range []bool{false, true} {
		a, b := recordstest.Pair(t)
		b.Set("site", "codes", "the only codes")
		unset(b, "codes")
		for i := range 3 {
			a.Set("site", "password", fmt.Sprint("seen ", i))
		}
		if fromTrash {
			a.Remove("site")
			a.Save(edit.EmptyTrash(a.State, a.Now, a.Random, recordstest.Must(a.Get("site")).Version))
		} else {
			a.Purge("site")
		}
		eachMerge(t, a, b, func(d *recordstest.Device) {
			d.WantCounts(0, 0, 0)
			wantOld(t, d, "the only codes")
			recordstest.Equal(t, "keeps what the purge saw", d.Keeps("seen") || d.Keeps("first"), false)
			d.Save(edit.Archive(d.State, d.Now, d.Random, "site", true))
			d.WantCounts(0, 0, 0)
			d.Purge("site")
			recordstest.Equal(t, "keeps it after a purge that saw it", d.Keeps("codes"), false)
		})
		eachMerge(t, a, b, func(d *recordstest.Device) {
			d.Choose(recordstest.Must(d.History("site"))[1])
			d.Want("site", "codes", "the only codes")
			d.WantCounts(1, 0, 0)
		})
	}
}

func TestAPurgeSparesAReplacedHeldValueThatItNeverSaw(t *testing.T) {
	for _, replace := range []func(*recordstest.Device){
		func(d *recordstest.Device) { d.Set("site", "password", "newer") },
		func(d *recordstest.Device) { unset(d, "password") },
	} {
		laptop, phone := recordstest.Pair(t)
		nas := recordstest.NewDevice(t, 3)
		phone.Set("site", "password", "the phone's")
		nas.Receive(phone.Batches...)
		replace(nas)
		nas.Hold(phone, 0)
		laptop.Purge("site")
		eachMerge(t, laptop, nas, func(d *recordstest.Device) { wantOld(t, d, "the phone's") })
	}
}

func TestAPurgeErasesTheAncestorsThatItsAuthorHadForgotten(t *testing.T) {
	a, b := recordstest.Pair(t)
	for i := range 2 * records.FormerDepth {
		a.Set("site", "password", fmt.Sprint("secret ", i))
	}
	recordstest.Meet(a, b)
	a.CompactShallow()
	a.Purge("site")
	b.Set("site", "note", "crosses it")
	eachMerge(t, a, b, func(d *recordstest.Device) { recordstest.Equal(t, "keeps one", d.Keeps("secret"), false) })
}

func TestThePurgeOfAHistoryErasesTheAncestorsThatItsAuthorHadForgotten(t *testing.T) {
	a, b := recordstest.Pair(t)
	for i := range 2 * records.FormerDepth {
		a.Set("site", "password", fmt.Sprint("secret ", i))
	}
	a.Set("site", "password", "present")
	recordstest.Meet(a, b)
	a.CompactShallow()
	a.PurgeHistory("site")
	eachMerge(t, a, b, func(d *recordstest.Device) {
		recordstest.Equal(t, "history", d.PasswordsInHistory(), []string{"present"})
	})
}

func TestAcceptingAHeldPasswordKeepsTheOneBefore(t *testing.T) {
	for name, bring := range map[string]func(laptop, phone *recordstest.Device) *recordstest.Device{
		"move": func(laptop, phone *recordstest.Device) *recordstest.Device {
			next := recordstest.Moved(t, 3, recordstest.Former(laptop.State))
			next.Bring(recordstest.Former(phone.State))
			return next
		},
		"hand-over": func(laptop, phone *recordstest.Device) *recordstest.Device {
			laptop.HandOver(edit.HowToCopy{Hold: true}, phone.Batches...)
			return laptop
		},
		"hand-over from a snapshot": func(laptop, phone *recordstest.Device) *recordstest.Device {
			phone.Compact()
			laptop.HandOver(edit.HowToCopy{Hold: true}, phone.BareWithPast()...)
			return laptop
		},
	} {
		t.Log(name)
		laptop, phone := recordstest.Pair(t)
		phone.Now += 5000
		phone.Set("site", "password", "first change")
		phone.Set("site", "password", "second change")
		laptop = bring(laptop, phone)
		laptop.Accept(laptop.Held()[0])
		eachMerge(t, laptop, laptop, func(d *recordstest.Device) {
			d.Want("site", "username", "me", "password", "second change")
			wantOld(t, d, "first change")
			d.PurgeHistory("site")
			recordstest.Equal(t, "keeps it after a purge", d.Keeps("first change"), false)
		})
	}
}

// repeatPurges saves, as held, the purges that a folder shows.
func repeatPurges(d, folder *recordstest.Device, saw func(records.Origin) bool) {
	folder.Compact()
	for _, draft := range recordstest.Must(edit.RepeatPurges(d.State, d.Now, d.Random, edit.EarlierFolder{State: folder.State, Saw: saw})) {
		for _, b := range draft.Bodies {
			codec.Quarantine(b.Data)
		}
		d.Save(draft, nil)
	}
}

func TestADiscardedPurgeIsNotInferredAgain(t *testing.T) {
	a, folder := recordstest.Pair(t)
	folder.Purge("site")
	repeatPurges(a, folder, recordstest.Everything)
	a.WantCounts(1, 0, 1)
	a.Discard(a.Held()...)
	repeatPurges(a, folder, recordstest.Everything)
	a.WantCounts(1, 0, 0)
}

func TestARemovalUnderAPurgedHistoryIsInferred(t *testing.T) {
	a, folder := recordstest.Pair(t)
	unset(folder, "username")
	folder.PurgeHistory("site")
	repeatPurges(a, folder, recordstest.Everything)
	a.AcceptAllHeld()
	a.Want("site", "password", "first")
}

func TestAPurgeByAClockSparesAnOldValueThatItNeverSaw(t *testing.T) {
	a, b := recordstest.Pair(t)
	b.Set("site", "password", "unseen")
	b.Set("site", "password", "last")
	for i := range 3 {
		a.Set("site", "password", fmt.Sprint("seen ", i))
	}
	a.Save(edit.Draft(a.State, a.Now, a.Random, func(e *edit.Editor) error { e.PurgeByClock(a.Lookup("site")); return nil }))
	eachMerge(t, a, b, func(d *recordstest.Device) {
		wantOld(t, d, "unseen")
		recordstest.Equal(t, "keeps what it saw", d.Keeps("first") || d.Keeps("seen 0") || d.Keeps("seen 2"), false)
	})
}
