package keystead_test

import (
	"os"
	"path/filepath"
	"testing"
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
	virtual(t, testAStoreThatIsPutBackInItsPlaceRaisesOneAlarm)
}

func testAStoreThatIsPutBackInItsPlaceRaisesOneAlarm(t *testing.T) {
	w, live := restoredInPlace(t)
	if w.alarmedOnRead(live) {
		t.Error("the next start raises the alarm again")
	}
}

func TestAFolderThatWasOnceRestoredIsNotAlarmedAgainWhenItIsMoved(t *testing.T) {
	virtual(t, testAFolderThatWasOnceRestoredIsNotAlarmedAgainWhenItIsMoved)
}

func testAFolderThatWasOnceRestoredIsNotAlarmedAgainWhenItIsMoved(t *testing.T) {
	w, live := restoredInPlace(t)
	w.ok(live.Close())
	moved := filepath.Join(t.TempDir(), "moved")
	w.ok(os.Rename(live.options.Dir, moved))
	if live.options.Dir = moved; w.alarmedOnRead(live) {
		t.Error("the moved folder is taken for restored again")
	}
}

func TestACopyThatHasHadItsAlarmRaisesAnotherInTheLiveFoldersPlace(t *testing.T) {
	virtual(t, testACopyThatHasHadItsAlarmRaisesAnotherInTheLiveFoldersPlace)
}

func testACopyThatHasHadItsAlarmRaisesAnotherInTheLiveFoldersPlace(t *testing.T) {
	w, live := aloneWithBank(t)
	older := w.copyFolder(live)
	w.set(live, "bank", "new")
	w.ok(live.Close())
	w.openLocked(older)
	w.ok(older.Acknowledge(found(older, "restored").ID))
	w.ok(older.Close())
	w.overwriteStore(live, older)
	if !w.alarmedOnRead(live) {
		t.Error("the live folder has gone back with no alarm")
	}
}

func TestAFolderThatIsMovedAfterALevelCopyWasReadIsNotAlarmed(t *testing.T) {
	virtual(t, testAFolderThatIsMovedAfterALevelCopyWasReadIsNotAlarmed)
}

func testAFolderThatIsMovedAfterALevelCopyWasReadIsNotAlarmed(t *testing.T) {
	w, live := aloneWithBank(t)
	level := w.copyFolder(live)
	w.bundleFrom(live) // which raises its counter, and adds no history
	w.ok(live.Close())
	w.alarmedOnRead(level)
	moved := filepath.Join(t.TempDir(), "moved")
	w.ok(os.Rename(live.options.Dir, moved))
	if live.options.Dir = moved; w.alarmedOnRead(live) {
		t.Error("the moved folder is taken for restored")
	}
}
