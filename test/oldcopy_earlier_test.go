package keystead_test

import (
	"cmp"
	"encoding/hex"
	"os"
	"strings"
	"testing"

	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// markAsEarlierReleasesDid makes the mark of the folder that last raised its counter the device's, even if it has less history.
func (w *world) markAsEarlierReleasesDid(d *device) {
	marks, latest := store.Marks(d.options.StateDir), kv.Mark{}
	files, err := os.ReadDir(d.options.StateDir)
	w.ok(err)
	for _, file := range files {
		if name, err := hex.DecodeString(strings.TrimSuffix(file.Name(), ".head")); err == nil {
			if mark := marks.Read(format.DeviceID(name)); cmp.Or(cmp.Compare(mark.Counter, latest.Counter), cmp.Compare(mark.Pos, latest.Pos)) > 0 {
				latest = mark
			}
		}
	}
	w.ok(marks.Write(latest.Device, latest))
}

func TestACopyThatAnEarlierReleaseOpensAlarmsTheLiveFolderOnlyIfItWrites(t *testing.T) {
	virtual(t, testACopyThatAnEarlierReleaseOpensAlarmsTheLiveFolderOnlyIfItWrites)
}

func testACopyThatAnEarlierReleaseOpensAlarmsTheLiveFolderOnlyIfItWrites(t *testing.T) {
	for _, writes := range []bool{false, true} {
		w, live := aloneWithBank(t)
		old := w.copyFolder(live)
		w.set(live, "bank", "newer")
		w.set(live, "bank", "newest")
		w.ok(live.Close())
		w.openLocked(old)
		if w.ok(old.Unlock(passphrase)); writes {
			w.set(old, "bank", "aside")
		}
		w.ok(old.Close())
		if w.markAsEarlierReleasesDid(old); w.alarmedOnRead(live) != writes {
			t.Errorf("the copy wrote: %v, and the live folder is alarmed: %v", writes, !writes)
		}
	}
}
