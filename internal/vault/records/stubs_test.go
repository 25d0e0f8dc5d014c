package records_test

import (
	"bytes"
	"encoding/binary"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func wantOnlyStubs(t *testing.T, d *recordstest.Device) {
	snapshot, _ := d.Snapshot()
	var left []uint64
	for _, c := range recordstest.Must(records.Base{Snapshot: snapshot}.Changes()) {
		left = append(left, c.Header().Record)
	}
	recordstest.Equal(t, "the records of the changes that are left", left, []uint64{records.StubsRecord})
}

func TestAPurgeLeavesNoHashOfItsPath(t *testing.T) {
	purger, _ := acceptedTwice(t)
	family := binary.BigEndian.AppendUint64(nil, purger.Lookup("site").ID())[:4]
	purger.Purge("site")
	snapshot, _ := purger.Snapshot()
	recordstest.Equal(t, "kept", bytes.Contains(snapshot, family), false)
}

func TestStubsStayWhileTheyVoidACopy(t *testing.T) {
	purger, copier := acceptedTwice(t)
	purger.Purge("site")
	purger.Receive(copier.Batches...)
	purger.Agreed = recordstest.Everything
	purger.Purge("other")
	recordstest.Equal(t, "listed", len(purger.Paths(true)), 0)
	purger.Reload()
	recordstest.Equal(t, "listed after a restart", len(purger.Paths(true)), 0)
	if _, err := records.LoadPath(nil, purger.Batches, "site").Get("site"); err == nil {
		t.Error("a read of that one path finds the copy")
	}
}

func TestJoinedStubsStillVoidACopy(t *testing.T) {
	purger, copier := acceptedTwice(t)
	purger.Purge("site")
	never := func(records.Origin) bool { return false }
	for range 100 {
		purger.Set("scratch", "notes", "x")
		purger.Agreed, purger.Revocable = never, never
		purger.Purge("scratch")
	}
	if _, own := purger.StubLists(); len(own) > 32 {
		t.Errorf("%d lists have gathered", len(own))
	}
	purger.Compact()
	purger.Receive(copier.Batches...)
	recordstest.Equal(t, "listed", purger.Paths(true), []string{"other"})
}

func TestAPurgedValueThatIsHandedOverCanBeAccepted(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Purge("site")
	a.Compact()
	a.Save(recordstest.Copies(a.State, edit.HowToCopy{Hold: true}, b.Batches...), nil)
	a.AcceptAllHeld()
	a.Want("site", "username", "me", "password", "first")
}
