package records

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/format"
)

// liveWrites returns the current writes of some records, by their records' IDs.
func liveWrites(s *State) map[slot]uint64 {
	live := map[slot]uint64{}
	for id, r := range s.records {
		for _, w := range r.heads(nil) {
			live[w.slot()] = id
		}
	}
	return live
}

// The oracle is the merge of both whole histories, which still has the purges themselves.
func TestRepeatedPurgesEndWhatTheErasedOnesWouldAndNothingElse(t *testing.T) {
	for seed := range 4 * *modelSeeds {
		if wrong := rapid.Custom(repeatPurges).Example(seed); wrong != "" {
			t.Errorf("seed %d: %s", seed, wrong)
		}
	}
}

// repeatPurges hands over a snapshot of one random history to another, and says what went wrong.
func repeatPurges(t *rapid.T) string {
	w := newWorld(t)
	theirs := hold(pick(t, w.cuts), format.DeviceID{}, 0)
	base := checkpoint(t, theirs)
	bare := load(t, nil, base).BareWithPast()
	folder := Folder{State: load(t, bare), Saw: base.Saw}
	vault := newDevice(t, 7)
	vault.receive(hold(pick(t, w.cuts), format.DeviceID{}, 0)...)
	whole := load(t, slices.Concat(vault.batches, theirs))
	for _, b := range bare {
		had := slices.ContainsFunc(vault.batches, func(own Batch) bool { return own.Origin == b.Origin })
		vault.handOver(Copying{Folder: &folder, Had: had}, b)
	}
	before, truth := liveWrites(vault.State), liveWrites(whole)
	for write := range before {
		if _, should := truth[write]; !should && (cell{key: write.key}).content() && folder.changes[write.id] != nil {
			if w, ok := folder.changes[write.id].find(write.key); ok && w.dead() && vault.changes[write.id].unproven {
				return fmt.Sprintf("an old value of %q has become current", write.key)
			}
		}
	}
	purges := must(vault.RepeatPurges(vault.now, vault.random, folder))
	if len(purges) > 0 && len(load(t, theirs).Purges()) == 0 {
		return "a purge is repeated where none was made"
	}
	for _, purge := range purges {
		vault.save(purge, nil)
	}
	after := liveWrites(vault.State)
	for write, id := range before {
		_, should := truth[write]
		_, does := after[write]
		if should && !does {
			return fmt.Sprintf("the write to %q has died", write.key)
		}
		if vanished := len(whole.records[id].live) == 0; vanished && does && (cell{key: write.key}).content() && vault.shown(id).visible {
			return fmt.Sprintf("the write to %q has outlived its purge", write.key)
		}
	}
	return ""
}

func TestAnUnprovedPurgeSparesAValueThatTheFolderNeverSaw(t *testing.T) {
	a, _ := pair(t)
	earlier := a.batches[len(a.batches)-1].Seq
	a.set("site", "password", "second")
	folder := Folder{State: load(t, nil), Saw: func(Origin) bool { return false }, Doubts: func(o Origin) bool { return o.Seq <= earlier }}
	for range 2 {
		for _, removal := range must(a.RepeatPurges(a.now, a.random, folder)) {
			held, _ := a.Copy(removal.Bodies[0].Data, Copying{Hold: true})
			a.save(held, nil)
		}
	}
	a.want("site", "username", "me", "password", "second")
	a.wantCounts(1, 0, 1)
	a.accept(a.Held()...)
	a.want("site", "password", "second")
	equal(t, "the history has the removed value", slices.Contains(texts(must(a.History("site"))), "me"), true)
}

func TestAnUnprovedPurgeOfARecordInTheTrashIsHeldToo(t *testing.T) {
	a, _ := pair(t)
	a.remove("site")
	folder := Folder{State: load(t, nil), Saw: func(Origin) bool { return false }, Doubts: everything}
	for _, removal := range must(a.RepeatPurges(a.now, a.random, folder)) {
		held, _ := a.Copy(removal.Bodies[0].Data, Copying{Hold: true})
		a.save(held, nil)
	}
	a.wantCounts(0, 0, 1)
	a.accept(a.Held()...)
	a.wantCounts(0, 0, 0)
	equal(t, "the password in the trash", must(a.Get("site")).Fields["password"], "first")
}
