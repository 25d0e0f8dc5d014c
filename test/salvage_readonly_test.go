package keystead_test

import (
	"bytes"
	"reflect"
	"sync/atomic"
	"testing"

	"keystead.example/keystead"
)

// damagedWithAScan returns a closed folder that has lost an edit, and its attachment.
func (w *world) damagedWithAScan() (*device, []byte) {
	d := w.create("only")
	w.set(d, "bank", "whole")
	file := w.attach(d, "scan", 20_000)
	return w.copyOf(w.losing(d, "junk")), file
}

func TestAReaderGetsWhatADamagedFolderStillHas(t *testing.T) {
	virtual(t, testAReaderGetsWhatADamagedFolderStillHas)
}

func testAReaderGetsWhatADamagedFolderStillHas(t *testing.T) {
	w := newWorld(t, 0, 0)
	d, file := w.damagedWithAScan()
	before := w.filesOf(d)
	r, err := keystead.OpenReader(t.Context(), d.options)
	w.ok(err)
	defer r.Close()
	w.ok(r.Unlock(passphrase))
	if bank, err := r.Get("bank"); err != nil || bank.Fields["password"] != "whole" || !bank.MayBeOutdated() {
		t.Errorf("it reads %+v (%v)", bank, err)
	}
	var scan bytes.Buffer
	if w.ok(r.ReadAttachment("scan", "file", &scan)); !bytes.Equal(scan.Bytes(), file) {
		t.Error("the attachment differs")
	}
	if r.Outdated() || !reflect.DeepEqual(w.filesOf(d), before) {
		t.Error("the folder has changed")
	}
	if w.openLocked(d); !r.Outdated() {
		t.Error("it does not notice the app's salvage")
	}
}

func TestADamagedFolderOnAFullDiskCanBeReadAndBackedUp(t *testing.T) {
	virtual(t, testADamagedFolderOnAFullDiskCanBeReadAndBackedUp)
}

func testADamagedFolderOnAFullDiskCanBeReadAndBackedUp(t *testing.T) {
	w := newWorld(t, 0, 0)
	d, file := w.damagedWithAScan()
	before := w.filesOf(d)
	d.hooks.DiskSpace = func() (free, total int64) { return 0, 1 << 30 }
	w.openLocked(d)
	w.ok(d.Unlock(passphrase))
	_, err := d.Delete("bank")
	w.is(err, keystead.ErrReadOnly)
	w.hasAttachment(d, "scan", file)
	w.exports(d, "whole")
	var backup bytes.Buffer
	w.is(d.Backup(&backup), keystead.ErrPartial)
	w.is(d.Verify(), keystead.ErrDamaged)
	if w.ok(d.Close()); !reflect.DeepEqual(w.filesOf(d), before) {
		t.Error("the folder has changed")
	}
	w.hasAttachment(w.recoverFrom(w.blank(), backup.Bytes()), "scan", file)
}

func TestAFolderThatWasSalvagedInMemoryIsRebuiltOnceThereIsRoom(t *testing.T) {
	virtual(t, testAFolderThatWasSalvagedInMemoryIsRebuiltOnceThereIsRoom)
}

func testAFolderThatWasSalvagedInMemoryIsRebuiltOnceThereIsRoom(t *testing.T) {
	w := newWorld(t, 0, 0)
	d, _ := w.damagedWithAScan()
	var free atomic.Int64
	d.hooks.DiskSpace = func() (int64, int64) { return free.Load(), 1 << 30 }
	w.openLocked(d)
	w.ok(d.Unlock(passphrase))
	free.Store(1 << 29)
	w.eventually("a save", func() bool { _, err := d.Delete("scan"); return err == nil })
	w.reopen(d)
	w.expect(d, "bank", "whole")
}
