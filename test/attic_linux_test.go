package keystead_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestTheAtticStaysIfThePurgesCouldNotBeMadeFinal(t *testing.T) {
	virtual(t, testTheAtticStaysIfThePurgesCouldNotBeMadeFinal)
}

func testTheAtticStaysIfThePurgesCouldNotBeMadeFinal(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "bank", "password")
	w.purgeAndErase([]*device{d}, "bank")
	w.reopen(d)
	// The open store can still be read, but refuses the next write.
	name := filepath.Join(d.options.Dir, "vault.db")
	w.ok(errors.Join(os.WriteFile(name+".copy", w.fileOf(d, "vault.db"), 0o600), os.Rename(name+".copy", name)))
	if err := d.ForgetPurged(); err == nil {
		t.Fatal("the write did not fail")
	}
	if w.atticFiles(d) == nil {
		t.Error("the attic was deleted before the line was saved")
	}
}
