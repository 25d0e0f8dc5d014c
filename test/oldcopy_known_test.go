package keystead_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

// restoredInPlace returns a device whose older store was put back, and whose owner has acknowledged the alarm.
func restoredInPlace(t *testing.T) (*world, *device) {
	w, live := aloneWithBank(t)
	older := w.copyFolder(live)
	w.set(live, "bank", "new")
	w.ok(live.Close())
	w.overwriteStore(live, older)
	w.openLocked(live)
	w.ok(live.Acknowledge(found(live, "restored").ID))
	return w, live
}

func TestAStoreThatIsPutBackInItsPlaceRaisesOneAlarm(t *testing.T) {
	t.Parallel()
	w, live := restoredInPlace(t)
	var wrong error
	if w.alarmedOnRead(live) {
		wrong = errors.New("the next start raises the alarm again")
	}
	knownbug.Shows(t, "remainders-of-fixed-bugs", wrong)
}

func TestAFolderThatWasOnceRestoredIsNotAlarmedAgainWhenItIsMoved(t *testing.T) {
	t.Parallel()
	w, live := restoredInPlace(t)
	w.ok(live.Close())
	w.openLocked(live)
	if second := found(live, "restored"); second != nil { // That of the test above.
		w.ok(live.Acknowledge(second.ID))
	}
	if w.alarmedOnRead(live) {
		t.Fatal("it is alarmed before the move")
	}
	moved := filepath.Join(t.TempDir(), "moved")
	w.ok(os.Rename(live.options.Dir, moved))
	var wrong error
	if live.options.Dir = moved; w.alarmedOnRead(live) {
		wrong = errors.New("the moved folder is taken for restored again")
	}
	knownbug.Shows(t, "remainders-of-fixed-bugs", wrong)
}
