package transfer_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// The phone has missed one edit, and then gets a snapshot without the record.
func TestAnUnreadEditPassesForThePurgeOnlyIfTheSnapshotIsItsAuthors(t *testing.T) {
	for _, hidden := range []bool{false, true} {
		laptop, phone := recordstest.Pair(t)
		author := laptop.ID
		if hidden {
			laptop.Set("site", "password", "second")
			author = format.DeviceID{9}
		} else {
			laptop.Purge("site")
		}
		base := recordstest.Checkpoint(t, laptop.Batches)
		base.Snapshot, _ = recordstest.Load(t, nil).Snapshot()
		v := transfer.SearchPurged(recordstest.Load(t, nil, base))
		v.Unseen = func() []records.Origin { return []records.Origin{laptop.Batches[len(laptop.Batches)-1].Origin} }
		for _, b := range phone.Batches {
			v.AddEdit(b)
		}
		v.AddSnapshot(records.Base{Saw: base.Saw, Author: author}, [][]byte{base.Snapshot}, func(records.Origin) bool { return false })
		_, done, err := v.Unpurge(phone.Now, phone.Random, transfer.Unpurging{Holds: recordstest.StoresAll})
		recordstest.Equal(t, "error", err, nil)
		recordstest.Equal(t, "records", len(done), 1)
		recordstest.Equal(t, "the first password is a guess", done[0].Unsure, hidden)
	}
}

func TestAValueThatComesBackIsCreditedToItsWriter(t *testing.T) {
	laptop, phone := recordstest.Pair(t)
	phone.Set("site", "password", "second")
	recordstest.Meet(laptop, phone)
	laptop.Purge("site")
	desk := recordstest.NewDevice(t, 7)
	desk.Receive(laptop.Batches...)
	v := transfer.SearchPurged(desk.State)
	for _, b := range desk.Batches {
		v.AddEdit(b)
	}
	draft, _, err := v.Unpurge(desk.Now, desk.Random, transfer.Unpurging{Holds: recordstest.StoresAll})
	desk.Save(draft, err)
	desk.Compact()
	writers := map[string]format.DeviceID{}
	for _, value := range recordstest.Must(desk.History("site")) {
		if value.AcceptedOf != nil {
			writers[value.Value] = *value.AcceptedOf
		}
	}
	recordstest.Equal(t, "writers", writers, map[string]format.DeviceID{"first": laptop.ID, "me": laptop.ID, "second": phone.ID})
}
