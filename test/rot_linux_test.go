package keystead_test

import (
	"bytes"
	"testing"

	"keystead.example/keystead/internal/host/store/storetest"
)

func TestAReadOnlyFolderIsBackedUpFromItsSpares(t *testing.T) {
	virtual(t, testAReadOnlyFolderIsBackedUpFromItsSpares)
}

func testAReadOnlyFolderIsBackedUpFromItsSpares(t *testing.T) {
	w, all, snapshot, spine := withSnapshotAndSpine(t, 2)
	d := all[1]
	w.rotOneCopy(d, snapshot, false)
	w.rotOneCopy(d, spine, false)
	storetest.ReadOnly(t, d.options.Dir)
	w.openLocked(d)
	var backup bytes.Buffer
	w.ok(d.Backup(&backup))
	w.expect(w.recoverFrom(w.blank(), backup.Bytes()), "bank", "old")
}
