package keystead_test

import (
	"encoding/hex"
	"testing"

	"keystead.example/keystead"
)

func TestOldValuesCannotOutgrowACheckpoint(t *testing.T) {
	virtual(t, testOldValuesCannotOutgrowACheckpoint)
}

func testOldValuesCannotOutgrowACheckpoint(t *testing.T) {
	w := newWorld(t, 1, 0)
	d := w.create("laptop")
	d.hooks.MaxListed = 4
	w.reopen(d)
	w.set(d, "junk", "x")
	for i := range 8 {
		w.set(d, "notes", hex.EncodeToString(noise(100_000+i)))
	}
	w.purgeAndErase([]*device{d}, "junk")
	_, err := d.Put(keystead.Change{Path: "bank", Set: map[string]string{"password": "new"}})
	w.is(err, keystead.ErrInvalid)

	record, err := d.Get("notes")
	w.ok(err)
	_, err = d.PurgeHistory(record.Version)
	w.ok(err)
	w.eventually("the old values are erased", func() bool { return !d.HoldsEdits() })
	w.set(d, "bank", "new")
}
