package keystead_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"keystead.example/keystead"
)

// exports demands a password of some record, whose path may be lost.
func (w *world) exports(d *device, password string) {
	w.Helper()
	all, err := d.ExportPartial(false)
	if entries := all.Entries; !slices.Contains(slices.Collect(maps.Values(passwordsOf(entries))), password) {
		w.Fatalf("the export lacks %q: %v (%v)", password, passwordsOf(entries), err)
	}
}

func TestNoOnePageCostsASoleDeviceItsSnapshot(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100, 10_000} { // Only the larger piece has pages to itself.
		w := newWorld(t, 0, 0)
		d, value := w.create("only"), fmt.Sprintf("%x", noise(size))
		w.set(d, "bank", value)
		w.set(d, "junk", "x")
		w.purgeAndErase([]*device{d}, "junk")
		w.ok(d.Close())
		chunks, good, hits := w.chunksOf(d), w.filesOf(d), 0
		for at := 0; at < len(good["vault.db"]); at += 4096 {
			page := good["vault.db"][at:][:4096]
			if !slices.ContainsFunc(chunks, func(chunk []byte) bool { return bytes.Contains(page, chunk[:64]) }) {
				continue
			}
			hits++
			bad := maps.Clone(good)
			bad["vault.db"] = bytes.Clone(good["vault.db"])
			clear(bad["vault.db"][at:][:4096])
			c, err := w.openCopy(bad)
			w.ok(err)
			w.expect(c, "bank", value)
			w.set(c, "later", "saved")
			w.discard(c)
		}
		if hits == 0 {
			t.Error("no page has a chunk")
		}
	}
}

func TestALostPieceOfASnapshotCostsOnlyItsRecords(t *testing.T) {
	t.Parallel()
	const count = 40
	w := newWorld(t, 0, 0)
	d, value := w.create("only"), fmt.Sprintf("%x", noise(1000))
	for i := range count {
		w.set(d, fmt.Sprint("site/", i), value)
	}
	w.set(d, "junk", "x")
	w.purgeAndErase([]*device{d}, "junk")
	w.set(d, "later", "intact")
	w.ok(d.Close())
	w.rot(d, func(chunk []byte) bool { return len(chunk) > 5000 }, false)
	r, err := keystead.OpenReader(t.Context(), d.options)
	w.ok(err)
	defer r.Close()
	w.ok(r.Unlock(passphrase))
	_, err = r.Get("later")
	w.ok(err)
	w.reopen(d)
	if r, err := d.Get("later"); err != nil || r.Fields["password"] != "intact" || !r.MayBeOutdated() {
		t.Fatalf("the later edit reads as %+v (%v)", r, err)
	}
	left := 0
	for i := range count {
		if r, err := d.Get(fmt.Sprint("site/", i)); r.Fields["password"] == value {
			left++
		} else {
			w.is(err, keystead.ErrDamaged)
		}
	}
	all, err := d.ExportPartial(false)
	w.ok(err)
	if entries := all.Entries; len(all.Warnings) == 0 || left < count/2 || left == count || len(entries) != left+1 {
		t.Errorf("%d of %d records are left, and %d are exported", left, count, len(entries))
	}
}
