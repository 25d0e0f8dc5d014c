package keystead_test

import (
	"bytes"
	"io"
	"testing"

	"keystead.example/keystead"
)

func TestRemovingALostAttachmentEndsItsDoubtEverywhere(t *testing.T) {
	virtual(t, testRemovingALostAttachmentEndsItsDoubtEverywhere)
}

func testRemovingALostAttachmentEndsItsDoubtEverywhere(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(3)
	gone, laptop, phone := all[0], all[1], all[2]
	w.set(gone, "bank", "one")
	w.converge(all...)
	for _, d := range all {
		d.Disconnect()
	}
	_, err := gone.Attach("bank", "scan", bytes.NewReader(noise(9_000_000)))
	w.ok(err)
	if laptop.ReadBundle(bytes.NewReader(w.bundleFrom(gone)[:5_000_000])) == nil {
		t.Fatal("a cut bundle was read whole")
	}
	w.is(laptop.Backup(io.Discard), keystead.ErrPartial)
	_, err = laptop.Detach("bank", "scan")
	w.ok(err)
	w.ok(laptop.Backup(io.Discard))
	w.ok(phone.Backup(io.Discard))
	w.ok(phone.ReadBundle(bytes.NewReader(w.bundleFrom(laptop))))
	w.ok(phone.Backup(io.Discard))
}
