package transfer_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func TestAFollowersObjectionSparesTheOwnersValues(t *testing.T) {
	type device = *recordstest.Device
	for name, c := range map[string]struct {
		before    func(mover, phone device)
		after     func(next device)
		path      string
		conflicts int
	}{
		"in conflict with the phone's": {path: "bank", conflicts: 1, before: func(mover, phone device) {
			phone.Set("bank", "password", "phone's")
			mover.Set("bank", "password", "typo")
			mover.Set("bank", "password", "mine")
		}},
		"replaced by the phone's": {path: "bank", before: func(mover, phone device) {
			mover.Set("bank", "password", "mine")
			phone.Receive(mover.Batches...)
			phone.Set("bank", "password", "phone's")
		}},
		"saved to the phone's record after the move": {
			path:   "shop",
			before: func(_, phone device) { phone.Set("shop", "password", "phone's") },
			after:  func(next device) { next.Set("shop", "password", "mine") },
		},
		"in a record that the phone renamed": {path: "work/mail", before: func(mover, phone device) {
			mover.Set("mail", "password", "mine")
			phone.Receive(mover.Batches...)
			phone.Move("mail", "work/mail")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			mover, remover := recordstest.Pair(t)
			phone := recordstest.NewDevice(t, 9)
			mover.Set("bank", "password", "old")
			recordstest.Meet(mover, remover, phone)
			c.before(mover, phone)
			phone.Set("site", "password", "evil")
			mover.Receive(phone.Batches...)
			next, former := recordstest.Moved(t, 20, recordstest.Former(mover.State)), recordstest.Former(remover.State)
			if c.after != nil {
				c.after(next)
			}
			former.Removed = []transfer.Reader{{ID: phone.ID, Name: "phone", Read: recordstest.Everything, Late: func(int64) bool { return false }}}
			next.Bring(former)
			next.AcceptAllHeld()
			next.Want(c.path, "password", "mine")
			next.Want("site", "username", "me", "password", "first")
			if c.path == "bank" {
				next.WantCounts(2, c.conflicts, 0)
			} else {
				next.WantCounts(3, c.conflicts, 0)
			}
		})
	}
}

func TestEachFollowerBringsWhatAThiefPurgedButNothingTwice(t *testing.T) {
	mover, remover := recordstest.Pair(t)
	second, thief := recordstest.NewDevice(t, 8), recordstest.NewDevice(t, 9)
	second.Set("shop", "password", "new")
	recordstest.Meet(mover, second, thief)
	thief.Purge("site")
	thief.Purge("shop")
	mover.Receive(thief.Batches...)
	next, former := recordstest.Moved(t, 20, recordstest.Former(mover.State)), recordstest.Former(remover.State)
	former.Removed = []transfer.Reader{{ID: thief.ID, Name: "thief", Read: recordstest.Everything, Late: func(int64) bool { return false }}}
	next.Bring(former)
	next.AcceptAllHeld()
	next.Purge("site")
	next.Compact()

	former.State = second.State
	if next.Bring(former) == 0 {
		t.Fatal("the second follower brought nothing")
	}
	next.AcceptAllHeld()
	next.Want("shop", "password", "new")
	next.WantCounts(1, 0, 0)
}

// broughtAfterAThiefsPurge counts what a follower brings that has missed the purge.
func broughtAfterAThiefsPurge(t *testing.T, removed bool) int {
	mover, follower := recordstest.Pair(t)
	thief := recordstest.NewDevice(t, 9)
	thief.Receive(mover.Batches...)
	thief.Purge("site")
	mover.Receive(thief.Batches...)
	former := recordstest.Former(mover.State)
	if removed {
		former.Removed = []transfer.Reader{{ID: thief.ID, Name: "thief", Read: recordstest.Everything, Late: func(int64) bool { return false }}}
	}
	next := recordstest.Moved(t, 20, former)
	next.WantCounts(0, 0, 0)
	return next.Bring(recordstest.Former(follower.State))
}

func TestAFollowerBringsWhatAThiefPurgedWhomTheMoverRemoved(t *testing.T) {
	if broughtAfterAThiefsPurge(t, true) == 0 {
		t.Fatal("the follower brought nothing")
	}
}

func TestAFollowerBringsWhatAThiefPurgedWhomNobodyRemoved(t *testing.T) {
	if broughtAfterAThiefsPurge(t, false) == 0 {
		t.Fatal("the follower brought nothing")
	}
}

func TestAFollowersObjectionShowsTheOwnersNewerPassword(t *testing.T) {
	for _, newer := range []string{"mover's", "follower's"} {
		mover, remover := recordstest.Pair(t)
		phone := recordstest.NewDevice(t, 9)
		for value, d := range map[string]*recordstest.Device{"mover's": mover, "follower's": remover} {
			if d.Now += 5000; value == newer {
				d.Now += 5000
			}
			d.Set("site", "password", value)
		}
		phone.Receive(mover.Batches...)
		phone.Now += 20_000
		phone.Set("site", "password", "evil")
		mover.Receive(phone.Batches...)
		next, former := recordstest.Moved(t, 20, recordstest.Former(mover.State)), recordstest.Former(remover.State)
		former.Removed = []transfer.Reader{{ID: phone.ID, Name: "phone", Read: recordstest.Everything, Late: func(int64) bool { return false }}}
		next.Now += 60_000
		next.Bring(former)
		next.AcceptAllHeld()
		next.Want("site", "username", "me", "password", newer)
		recordstest.Equal(t, "values", recordstest.StandingValues(next.State), []string{"follower's", "me", "mover's"})
	}
}

func TestWhatARetiredDeviceSettledStaysSoForThoseThatHeard(t *testing.T) {
	for name, settle := range map[string]func(*recordstest.Device){
		"discard": func(d *recordstest.Device) { d.Discard(d.Held()...) },
		"purge":   func(d *recordstest.Device) { d.AcceptAllHeld(); d.Purge("site") },
		"history": func(d *recordstest.Device) { d.AcceptAllHeld(); d.PurgeHistory("site") },
	} {
		t.Run(name, func(t *testing.T) {
			mover, _ := recordstest.Pair(t)
			retired := recordstest.NewDevice(t, 17)
			mover.RobbedAt(50)
			recordstest.Meet(mover, retired)
			settle(retired)
			recordstest.Meet(mover, retired)
			former := recordstest.Former(mover.State)
			former.Removed = []transfer.Reader{{ID: retired.ID, Name: "retired", Read: recordstest.Everything, Late: func(int64) bool { return false }}}
			next := recordstest.Moved(t, 20, former)
			next.Bring(former)
			recordstest.Equal(t, "held", len(next.Held()), 0)
		})
	}
}
