package records

import (
	"testing"

	"keystead.example/keystead/internal/format"
)

// The phone has missed one edit, and then gets a snapshot without the record.
func TestAnUnreadEditPassesForThePurgeOnlyIfTheSnapshotIsItsAuthors(t *testing.T) {
	for _, hidden := range []bool{false, true} {
		laptop, phone := pair(t)
		author := laptop.id
		if hidden {
			laptop.set("site", "password", "second")
			author = format.DeviceID{9}
		} else {
			laptop.purge("site")
		}
		base := checkpoint(t, laptop.batches)
		base.Snapshot, _ = load(t, nil).Snapshot()
		v := load(t, nil, base).Vanished()
		v.Unseen = func() []Origin { return []Origin{laptop.batches[len(laptop.batches)-1].Origin} }
		for _, b := range phone.batches {
			v.AddEdit(b)
		}
		v.AddSnapshot(Base{Saw: base.Saw, Author: author}, [][]byte{base.Snapshot}, func(Origin) bool { return false })
		_, done, err := v.Unpurge(phone.now, phone.random, Unpurging{Holds: storesAll})
		equal(t, "error", err, nil)
		equal(t, "records", len(done), 1)
		equal(t, "the first password is a guess", done[0].Unsure, hidden)
	}
}
