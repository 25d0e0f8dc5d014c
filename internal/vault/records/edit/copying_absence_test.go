package edit_test

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// liveWrites returns the current writes of some records, by their records' IDs.
func liveWrites(s *records.State) map[records.Slot]uint64 {
	live := map[records.Slot]uint64{}
	for id, r := range s.AllTwins() {
		for _, w := range r.Heads(nil) {
			live[w.Slot()] = id
		}
	}
	return live
}

// The oracle is the merge of both whole histories, which still has the purges themselves.
func TestRepeatedPurgesEndWhatTheErasedOnesWouldAndNothingElse(t *testing.T) {
	for seed := range 4 * *recordstest.ModelSeeds {
		if wrong := rapid.Custom(repeatPurges).Example(seed); wrong != "" {
			t.Errorf("seed %d: %s", seed, wrong)
		}
	}
}

// repeatPurges hands over a snapshot of one random history to another, and says what went wrong.
func repeatPurges(t *rapid.T) string {
	w := recordstest.NewWorld(t)
	theirs := recordstest.Hold(recordstest.Pick(t, w.Cuts), format.DeviceID{}, 0)
	base := recordstest.Checkpoint(t, theirs)
	bare := recordstest.Load(t, nil, base).BareWithPast()
	folder := edit.EarlierFolder{State: recordstest.Load(t, bare), Saw: base.Saw}
	vault := recordstest.NewDevice(t, 7)
	vault.Receive(recordstest.Hold(recordstest.Pick(t, w.Cuts), format.DeviceID{}, 0)...)
	whole := recordstest.Load(t, slices.Concat(vault.Batches, theirs))
	for _, b := range bare {
		had := slices.ContainsFunc(vault.Batches, func(own records.Batch) bool { return own.Origin == b.Origin })
		vault.HandOver(edit.HowToCopy{Folder: &folder, Had: had}, b)
	}
	before, truth := liveWrites(vault.State), liveWrites(whole)
	for write := range before {
		if _, should := truth[write]; !should && (codec.Cell{Key: write.Key}).Content() && folder.Change(write.ID) != nil {
			if w, ok := folder.Change(write.ID).Find(write.Key); ok && w.Dead() && vault.Change(write.ID).Unproven() {
				return fmt.Sprintf("an old value of %q has become current", write.Key)
			}
		}
	}
	purges := recordstest.Must(edit.RepeatPurges(vault.State, vault.Now, vault.Random, folder))
	if len(purges) > 0 && len(recordstest.Load(t, theirs).Purges()) == 0 {
		return "a purge is repeated where none was made"
	}
	for _, purge := range purges {
		vault.Save(purge, nil)
	}
	after := liveWrites(vault.State)
	for write, id := range before {
		_, should := truth[write]
		_, does := after[write]
		if should && !does {
			return fmt.Sprintf("the write to %q has died", write.Key)
		}
		if vanished := len(whole.Twin(id).Live()) == 0; vanished && does && (codec.Cell{Key: write.Key}).Content() && vault.Shown(id).Visible() {
			return fmt.Sprintf("the write to %q has outlived its purge", write.Key)
		}
	}
	return ""
}

func TestAnUnprovedPurgeSparesAValueThatTheFolderNeverSaw(t *testing.T) {
	a, _ := recordstest.Pair(t)
	earlier := a.Batches[len(a.Batches)-1].Seq
	a.Set("site", "password", "second")
	folder := edit.EarlierFolder{State: recordstest.Load(t, nil), Saw: func(records.Origin) bool { return false }, Doubts: func(o records.Origin) bool { return o.Seq <= earlier }}
	for range 2 {
		for _, removal := range recordstest.Must(edit.RepeatPurges(a.State, a.Now, a.Random, folder)) {
			held, _ := edit.Copy(a.State, removal.Bodies[0].Data, edit.HowToCopy{Hold: true})
			a.Save(held, nil)
		}
	}
	a.Want("site", "username", "me", "password", "second")
	a.WantCounts(1, 0, 1)
	a.Accept(a.Held()...)
	a.Want("site", "password", "second")
	recordstest.Equal(t, "the history has the removed value", slices.Contains(recordstest.Texts(recordstest.Must(a.History("site"))), "me"), true)
}

func TestAnUnprovedPurgeOfARecordInTheTrashIsHeldToo(t *testing.T) {
	a, _ := recordstest.Pair(t)
	a.Remove("site")
	folder := edit.EarlierFolder{State: recordstest.Load(t, nil), Saw: func(records.Origin) bool { return false }, Doubts: recordstest.Everything}
	for _, removal := range recordstest.Must(edit.RepeatPurges(a.State, a.Now, a.Random, folder)) {
		held, _ := edit.Copy(a.State, removal.Bodies[0].Data, edit.HowToCopy{Hold: true})
		a.Save(held, nil)
	}
	a.WantCounts(0, 0, 1)
	a.Accept(a.Held()...)
	a.WantCounts(0, 0, 0)
	recordstest.Equal(t, "the password in the trash", recordstest.Must(a.Get("site")).Fields["password"], "first")
}
