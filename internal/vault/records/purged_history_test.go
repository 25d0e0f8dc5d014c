package records_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// restoredAcrossPurgedHistory returns a pair whose second has deleted and restored a record while the first purged its history.
func restoredAcrossPurgedHistory(t *testing.T, behind bool) (a, b *recordstest.Device) {
	a, b = recordstest.Pair(t)
	if a.Set("site", "password", "second"); !behind {
		recordstest.Meet(a, b)
	}
	a.PurgeHistory("site")
	b.Remove("site")
	b.Restore("site")
	recordstest.Meet(a, b)
	return a, b
}

func TestARestoreThatCrossesThePurgeOfAHistoryRecallsNothingUnseen(t *testing.T) {
	for _, behind := range []bool{false, true} {
		a, b := restoredAcrossPurgedHistory(t, behind)
		a.Compact()
		for _, d := range []*recordstest.Device{a, b} {
			d.Want("site", "username", "me", "password", "second")
			d.WantCounts(1, 0, 1)
			recordstest.Equal(t, "held", recordstest.Texts(d.Held()), []string{"first"})
			recordstest.Equal(t, "history", d.PasswordsInHistory(), []string{"second"})
		}
		b.Discard(b.Held()...)
		recordstest.Meet(a, b)
		for _, d := range []*recordstest.Device{a, b} {
			d.Want("site", "username", "me", "password", "second")
			d.WantCounts(1, 0, 0)
			recordstest.Equal(t, "keeps the discarded password", d.Keeps("first"), false)
		}
	}
}

func TestAnAcceptedOldPasswordGoesBackToTheHistory(t *testing.T) {
	a, b := restoredAcrossPurgedHistory(t, false)
	b.Accept(b.Held()...)
	recordstest.Meet(a, b)
	a.Compact()
	for _, d := range []*recordstest.Device{a, b} {
		d.Want("site", "username", "me", "password", "second")
		d.WantCounts(1, 0, 0)
		recordstest.Equal(t, "history", d.PasswordsInHistory(), []string{"second", "first"})
	}
	a.PurgeHistory("site")
	recordstest.Equal(t, "keeps it after another purge", a.Keeps("first"), false)

	a, _ = restoredAcrossPurgedHistory(t, false)
	a.Choose(a.Held()...)
	a.Want("site", "username", "me", "password", "first")
	a.WantCounts(1, 0, 0)
}

func TestARestoreAfterThePurgeOfAHistoryHoldsNothing(t *testing.T) {
	a, b := recordstest.Pair(t)
	for range 5 {
		a.Set("site", "pin", fmt.Sprint(a.Now))
	}
	a.PurgeHistory("site")
	b.Set("site", "note", "crosses it")
	recordstest.Meet(a, b)
	a.Remove("site")
	a.Restore("site")
	a.Set("site", "password", "second")
	a.WantCounts(1, 0, 0)
	a.Set("site", "note", "later")
	a.WantCounts(1, 0, 0)
	a.State = recordstest.Load(t, a.Batches)
	a.WantCounts(1, 0, 0)
	recordstest.Equal(t, "history", a.PasswordsInHistory(), []string{"second", "first"})
}

func TestAHeldEditsClockHasNoSayInThePurgeOfAHistory(t *testing.T) {
	for _, clock := range []uint64{50, codec.MaxClock} {
		a, b := recordstest.Pair(t)
		thief := a.RobbedAt(clock)
		a.Discard(a.Held()...)
		a.PurgeHistory("site")
		recordstest.Equal(t, "the vault's clock has followed", a.Clock() >= clock, false)

		for range 3 { // more than the discarding has added
			b.Set("elsewhere", "password", fmt.Sprint(b.Now))
		}
		b.Set("site", "password", "meanwhile")
		b.Set("site", "password", "newest")
		a.Receive(b.Batches...)
		a.Want("site", "username", "me", "password", "newest")
		a.WantCounts(2, 0, 0)
		a.Set("site", "password", "settled")
		want := []string{"settled", "newest", "meanwhile", "first"}
		recordstest.Equal(t, "history", a.PasswordsInHistory(), want)

		a.Hold(thief, thief.Seq)
		recordstest.Equal(t, "history once the held edits apply", a.PasswordsInHistory(), want)
	}
}

func TestAHeldEditsClockTakesNoHistoryFromWhatOutlivesAPurge(t *testing.T) {
	for _, clock := range []uint64{50, codec.MaxClock} {
		a, b := recordstest.Pair(t)
		thief := a.RobbedAt(clock)
		a.Purge("site")
		b.Set("site", "password", "meanwhile")
		a.Receive(b.Batches...)
		a.Set("site", "password", "later")
		a.Set("site", "password", "latest")
		want := []string{"latest", "later", "meanwhile"}
		recordstest.Equal(t, "history", a.PasswordsInHistory(), want)

		a.Hold(thief, thief.Seq)
		recordstest.Equal(t, "history once the held edits apply", a.PasswordsInHistory(), want)
		recordstest.Equal(t, "keeps the thief's", a.Keeps("thief"), false)
	}
}

func TestAnAcceptedOldPasswordStaysSoThroughTheTrash(t *testing.T) {
	a, _ := restoredAcrossPurgedHistory(t, false)
	a.AcceptAllHeld()
	a.Remove("site")
	a.Restore("site")
	a.WantCounts(1, 0, 0)
	recordstest.Equal(t, "history", a.PasswordsInHistory(), []string{"second", "first"})
}

func TestAnOldAttachmentThatOutlivesThePurgeOfAHistoryIsHeld(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.AttachText("site", "scan", "old")
	recordstest.Meet(a, b)
	a.AttachText("site", "scan", "new")
	a.PurgeHistory("site")
	b.SetStore(recordstest.StoresAll)
	b.Remove("site")
	b.Restore("site")
	for chunks, settle := range map[int]func(*recordstest.Device, ...records.Value){1: (*recordstest.Device).Discard, 2: (*recordstest.Device).Accept} {
		eachMerge(t, a, b, func(d *recordstest.Device) {
			d.WantCounts(1, 0, 1)
			settle(d, d.Held()...)
			d.WantCounts(1, 0, 0)
			recordstest.Equal(t, "the attachment", recordstest.Must(d.File("site", "scan")), recordstest.Must(a.File("site", "scan")))
			recordstest.Equal(t, "chunks", len(d.Attachments()), chunks)
		})
	}
}
