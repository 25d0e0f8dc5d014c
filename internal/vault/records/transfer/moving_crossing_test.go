package transfer_test

import (
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func TestAFollowerHoldsWhatAThiefTookBeforeTheMoverHeard(t *testing.T) {
	for name, theft := range map[string]func(*recordstest.Device){
		"set":    func(d *recordstest.Device) { d.Set("site", "password", "evil") },
		"add":    func(d *recordstest.Device) { d.Set("site", "url", "evil"); d.Set("new", "password", "evil") },
		"delete": func(d *recordstest.Device) { d.Remove("site") },
		"purge":  func(d *recordstest.Device) { d.Purge("site") },
	} {
		t.Run(name, func(t *testing.T) {
			mover, remover := recordstest.Pair(t)
			thief := recordstest.NewDevice(t, 9)
			thief.Receive(mover.Batches...)
			thief.Set("site", "notes", "honest")
			recordstest.Meet(mover, remover, thief)
			theft(thief)
			mover.Receive(thief.Batches...)
			next, former := recordstest.Moved(t, 20, recordstest.Former(mover.State)), recordstest.Former(remover.State)
			former.Removed = []transfer.Reader{{ID: thief.ID, Name: "thief", Read: recordstest.Everything, Late: func(int64) bool { return false }}}
			next.Bring(former)
			recordstest.Equal(t, "brought again", next.Bring(former), 0)
			next.AcceptAllHeld()
			next.Want("site", "username", "me", "password", "first", "notes", "honest")
			next.WantCounts(1, 0, 0)
		})
	}
}

func TestAFollowerBringsWhatItAcceptedAndTheMoverDiscarded(t *testing.T) {
	mover, follower := recordstest.Pair(t)
	mover.RobbedAt(50)
	recordstest.Meet(mover, follower)
	held := recordstest.Texts(mover.Held())
	mover.Discard(mover.Held()...)
	follower.AcceptAllHeld()
	next := recordstest.Moved(t, 20, recordstest.Former(mover.State))
	next.Bring(recordstest.Former(follower.State))
	recordstest.Equal(t, "held", recordstest.Texts(next.Held()), held)
}

func TestAFollowerBringsNoPurgeThatTheMoverHasErased(t *testing.T) {
	mover, follower := recordstest.Pair(t)
	follower.Purge("site")
	for erased, want := range map[uint64]int{follower.Seq - 1: 1, follower.Seq: 0} {
		former := recordstest.Former(mover.State)
		former.Erased = map[format.DeviceID]uint64{follower.ID: erased}
		recordstest.Equal(t, "brought", recordstest.Moved(t, 20, former).Bring(recordstest.Former(follower.State)), want)
	}
}

func TestAFollowerBringsARemovalWhoseHistoryItPurged(t *testing.T) {
	mover, follower := recordstest.Pair(t)
	follower.Save(edit.Put(follower.State, follower.Now, follower.Random, edit.Change{Path: "site", Unset: []string{"password"}}))
	follower.PurgeHistory("site")
	next := recordstest.Moved(t, 20, recordstest.Former(mover.State))
	next.Bring(recordstest.Former(follower.State))
	next.AcceptAllHeld()
	next.PurgeAgain()
	next.Want("site", "username", "me")
	recordstest.Equal(t, "in the history", slices.Contains(next.PasswordsInHistory(), "first"), false)
}

func TestAMoveKeepsTheOrderOfAHistoryWithAWrongDate(t *testing.T) {
	d, _ := recordstest.Pair(t)
	d.Now += 3_600_000
	d.Set("site", "password", "second")
	d.Now -= 3_600_000
	d.Set("site", "username", "you")
	recordstest.Equal(t, "export", transfer.Export(recordstest.Moved(t, 20, recordstest.Former(d.State)).State), transfer.Export(d.State))
}

func TestAFollowersPurgeOfTheHistoryIsRefused(t *testing.T) {
	mover, follower := recordstest.Pair(t)
	follower.Set("site", "password", "typo")
	follower.PurgeHistory("site")
	next := recordstest.Moved(t, 20, recordstest.Former(mover.State))
	next.Bring(recordstest.Former(follower.State))
	next.Discard(slices.DeleteFunc(next.Held(), func(v records.Value) bool { return v.Field != "password" })...)
	_, err := edit.Accept(next.State, next.Now, next.Random, recordstest.IDsOf(next.Held())...)
	recordstest.Equal(t, "refused", errors.Is(err, records.ErrInvalid), true)
}

func TestASecondFollowerHoldsWhatARepeatedPurgeHadNotSeen(t *testing.T) {
	mover, first := recordstest.Pair(t)
	second := recordstest.NewDevice(t, 9)
	second.Receive(mover.Batches...)
	second.Set("site", "password", "leaked")
	first.Receive(second.Batches...)
	first.Purge("site")
	next := recordstest.Moved(t, 20, recordstest.Former(mover.State))
	next.Bring(recordstest.Former(first.State))
	next.PurgeAgain()
	next.WantCounts(0, 0, 0)
	next.Compact()
	next.Bring(recordstest.Former(second.State))
	next.WantCounts(0, 0, 1)
	recordstest.Equal(t, "held", recordstest.Texts(next.Held()), []string{"leaked"})
}
