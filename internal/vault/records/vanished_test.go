package records

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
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

func TestOldValuesThatASnapshotLeftOutComeBackOnce(t *testing.T) {
	a, _ := pair(t)
	a.set("site", "password", "in force")
	a.set("site", "password", "rejected")
	unpurge := func(snapshot []byte, later []Batch) (*State, Draft, []Unpurged) {
		s := load(t, later, Base{Snapshot: snapshot})
		v := s.Vanished()
		for _, b := range slices.Concat(a.batches, later) {
			v.AddEdit(b)
		}
		draft, done, err := v.Unpurge(a.now, a.random, Unpurging{Holds: storesAll})
		equal(t, "error", err, nil)
		return s, draft, done
	}
	whole, _ := a.Snapshot()
	_, _, done := unpurge(whole, nil)
	equal(t, "records beside a whole snapshot", len(done), 0)

	pieces, _ := a.piecesWithoutOldValues()
	s, draft, done := unpurge(slices.Concat(pieces...), nil)
	equal(t, "records", done, []Unpurged{{Path: "site", To: "site (last seen)", Unsure: true}})
	n := len(a.batches)
	a.State = s
	a.save(draft, nil)
	a.want("site", "username", "me", "password", "rejected")
	equal(t, "history", texts(must(a.History("site (last seen)"))), []string{"site (last seen)", "in force", "first", "me", "site"})
	a.set("site", "username", "another")
	_, _, done = unpurge(slices.Concat(pieces...), a.batches[n:])
	equal(t, "records the second time", len(done), 0)
}
