package transfer_test

import (
	"bytes"
	"testing"

	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// Keystead's own exports leave a hash of the entry, as every import of 0.7.0 did. It would confirm a guess of the password.
func TestAPurgedHistoryLeavesNoHashOfAnImportedPassword(t *testing.T) {
	a, b := recordstest.Pair(t)
	own := item(1, "first")
	own.Source = transfer.Source{}
	wantOutcome(a, transfer.Added, own)
	hasHash := func(d *recordstest.Device) bool {
		return bytes.Contains(recordstest.Checkpoint(t, d.Batches).Snapshot, []byte(own.Fingerprint()))
	}
	a.Set("bank", "password", "second")
	if !hasHash(a) {
		t.Fatal("the snapshot has no hash before the purge")
	}
	a.PurgeHistory("bank")
	recordstest.Meet(a, b)
	for _, d := range []*recordstest.Device{a, b} {
		recordstest.Equal(t, "password", recordstest.Must(d.Get("bank")).Fields["password"], "second")
		if hasHash(d) || d.Lookup("bank").Heads(nil).Has(codec.KeyImported) {
			t.Error("the hash has outlasted the purge")
		}
	}
}
