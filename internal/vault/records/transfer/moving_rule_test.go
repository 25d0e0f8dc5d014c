package transfer_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun/property"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// valuesOf returns each field and attachment that the owner can get at: present, old or held.
func valuesOf(s *records.State) map[[2]string]bool {
	all, values := s.Held(), map[[2]string]bool{}
	for _, path := range s.Paths(true) {
		all = append(all, recordstest.Must(s.WholeHistory(path))...)
	}
	for _, v := range all {
		if !v.Unset && (v.Field[0] != '@' || strings.HasPrefix(v.Field, records.FieldFile)) {
			values[[2]string{v.Field, v.Value}] = true
		}
	}
	return values
}

// onceAccepted returns what a device would have if it accepted all but the purges. The reserves of a held restore are not listed before.
func onceAccepted(d *recordstest.Device) *records.State {
	other := recordstest.NewDevice(d.T, 21)
	other.Receive(d.Batches...)
	other.SetStore(recordstest.StoresAll)
	other.Accept(slices.DeleteFunc(other.Held(), func(v records.Value) bool { return v.Field == records.FieldPurge })...)
	return other.State
}

// someFormer returns a device with some edits, which may have a checkpoint, and may have heard that the first was removed.
func someFormer(t *rapid.T, batches []records.Batch, thief *recordstest.Device, cut uint64) transfer.FormerVault {
	var removed []transfer.Reader
	if batches = recordstest.Hold(batches, thief.ID, thief.Seq); rapid.Bool().Draw(t, "heard") {
		batches = recordstest.Hold(batches, thief.ID, cut)
		removed = []transfer.Reader{{ID: thief.ID, Name: "thief", Read: recordstest.Everything, Late: func(int64) bool { return false }}}
	}
	former := recordstest.Former(recordstest.SomeState(t, batches))
	if former.Removed = removed; rapid.Bool().Draw(t, "stores its edits") {
		former.Past = func(yield func(*records.Change) bool) {
			for _, b := range batches {
				for _, c := range b.Decode(new([]byte)) {
					if !yield(&c) {
						return
					}
				}
			}
		}
	}
	return former
}

func TestAFollowerDropsNoValueAndMakesNoneCurrent(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		w := recordstest.NewWorld(t)
		some := func() transfer.FormerVault { return someFormer(t, recordstest.Pick(t, w.Cuts), w.Devices[0], w.Cut) }
		next := recordstest.Moved(t, 20, someFormer(t, recordstest.Pick(t, w.Devices).Batches, w.Devices[0], w.Cut))
		paths, current := next.Paths(false), recordstest.LiveValues(next.State)
		for range 2 {
			follower, before := some(), valuesOf(next.State)
			next.Bring(follower)
			after := valuesOf(next.State)
			maps.Copy(after, valuesOf(onceAccepted(next)))
			for _, had := range []map[[2]string]bool{before, valuesOf(follower.State)} {
				for v := range had {
					if !after[v] {
						t.Fatalf("%q is gone", v)
					}
				}
			}
			recordstest.Equal(t, "records", next.Paths(false), paths)
			recordstest.Equal(t, "current values", recordstest.LiveValues(next.State), current)
			held := recordstest.IDsOf(next.Held())
			next.Bring(follower)
			for _, v := range next.Held() { // A purge is offered once it has something to erase.
				if !slices.Contains(held, v.ID) && v.Field != records.FieldPurge {
					t.Fatalf("%+v is brought a second time", v)
				}
			}
		}
	})
}

func TestAFollowerBringsTheOriginalOfADiscardedCopy(t *testing.T) {
	mover, follower := recordstest.Pair(t)
	follower.Set("shop", "password", "only")
	mover.HandOver(edit.HowToCopy{Hold: true}, follower.Newest())
	recordstest.Equal(t, "held", slices.Contains(recordstest.Texts(mover.Held()), "only"), true)
	mover.Discard(mover.Held()...)
	next := recordstest.Moved(t, 20, recordstest.Former(mover.State))
	next.Bring(recordstest.Former(follower.State))
	next.AcceptAllHeld()
	next.Want("shop", "password", "only")
}

func TestAnOldValueWhosePurgeAFollowerMissedIsHeldForTheHistory(t *testing.T) {
	for _, accept := range []bool{true, false} {
		mover, follower := recordstest.Pair(t)
		mover.Set("site", "password", "second")
		recordstest.Meet(mover, follower)
		mover.PurgeHistory("site")
		next := recordstest.Moved(t, 20, recordstest.Former(mover.State))
		next.Bring(recordstest.Former(follower.State))
		recordstest.Equal(t, "held, and the history", [][]string{recordstest.Texts(next.Held()), next.PasswordsInHistory()}, [][]string{{"first"}, {"second"}})
		if accept {
			next.AcceptAllHeld()
		} else {
			next.Discard(next.Held()...)
		}
		next.Want("site", "username", "me", "password", "second")
		next.WantCounts(1, 0, 0)
		recordstest.Equal(t, "listed, and kept", []bool{slices.Contains(next.PasswordsInHistory(), "first"), next.Keeps("first")}, []bool{accept, accept})
		recordstest.Equal(t, "brought by the next device", next.Bring(recordstest.Former(follower.State)), 0)
	}
}

func TestAnAttachmentThatASecondMoveLeftBehindComesFromTheFirstVault(t *testing.T) {
	mover, follower := recordstest.Pair(t)
	follower.AttachText("site", "scan", "contents")
	second := recordstest.Moved(t, 20, recordstest.Former(mover.State))
	second.Bring(recordstest.Former(follower.State))
	lacking := recordstest.Former(second.State)
	lacking.Vault, lacking.Holds = format.Hash{2}, func(format.Hash) bool { return false }
	third := recordstest.Moved(t, 21, lacking)
	third.SetStore(lacking.Holds)
	draft, _, err := transfer.Bring(third.State, third.Now, third.Random, recordstest.Former(follower.State))
	third.Save(draft, err)
	recordstest.Equal(t, "brought again once it is stored", third.Bring(recordstest.Former(follower.State)), 0)
	third.AcceptAllHeld()
	recordstest.Equal(t, "attachments", recordstest.Must(third.Get("site")).Files, recordstest.Must(follower.Get("site")).Files)
}
