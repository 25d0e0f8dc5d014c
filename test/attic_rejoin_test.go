package keystead_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func TestAFolderThatRelease040PairedAgainGivesBackPurgedAttachments(t *testing.T) {
	virtual(t, testAFolderThatRelease040PairedAgainGivesBackPurgedAttachments)
}

func testAFolderThatRelease040PairedAgainGivesBackPurgedAttachments(t *testing.T) {
	w, folder := storedFolders(t, "paired-again-attic", 20)
	phone := folder("phone")
	w.openLocked(phone)
	w.reopen(phone)
	if kept := w.keptFiles(phone, ".db"); kept != nil {
		t.Fatalf("the folder keeps %q", kept)
	}
	w.unpurge(phone, "bank")
	if codes := w.attached(phone, "bank", "codes.txt"); codes != "recovery codes\n" {
		t.Errorf("the attachment is %q", codes)
	}
	const day = 24 * time.Hour
	if left, err := phone.ErasedFor(); err != nil || left < 9*day || left > 10*day {
		t.Errorf("the attic lasts %v (%v), and not the rest of its 30 days", left, err)
	}
}

func TestPurgesThatAreFinalStaySoInAFolderThatRelease040PairedAgain(t *testing.T) {
	virtual(t, testPurgesThatAreFinalStaySoInAFolderThatRelease040PairedAgain)
}

func testPurgesThatAreFinalStaySoInAFolderThatRelease040PairedAgain(t *testing.T) {
	testrun.Long(t)
	w, folder := storedFolders(t, "paired-again-attic", 1)
	phone := folder("phone")
	w.openLocked(phone)
	w.reopen(phone)
	w.ok(phone.ForgetPurged())
	w.reopen(phone)
	if done, _ := phone.Unpurge(keystead.Unpurging{PaperKey: w.paper}); done.Paths != nil {
		t.Errorf("%q came back", done.Paths)
	}
}

func TestAFullDiskPutsOffTheSealingOfAnEarlierStore(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for name, restarts := range map[string]bool{"restarted": true, "left running": false} {
		subtest(t, name, func(t *testing.T) {
			w, folder := storedFolders(t, "paired-again-attic", 1)
			phone := folder("phone")
			disk := smallDisk(phone, 1)
			w.openLocked(phone)
			w.reopen(phone)
			if w.keptFiles(phone, ".db") == nil {
				t.Error("the earlier store is gone, and its attachments were not copied")
			}
			if disk.Store(100 << 20); restarts {
				w.reopen(phone)
			}
			w.unpurge(phone, "bank")
			if codes := w.attached(phone, "bank", "codes.txt"); codes != "recovery codes\n" {
				t.Errorf("the attachment is %q", codes)
			}
			if w.reopen(phone); w.keptFiles(phone, ".db") != nil || w.keptFiles(phone, ".backup") == nil {
				t.Errorf("with room, the folder keeps %q", w.keptFiles(phone, ""))
			}
		})
	}
}

func TestAnEarlierStoreThatCannotBeBackedUpLastsAsLongAsItsBackupWould(t *testing.T) {
	virtual(t, testAnEarlierStoreThatCannotBeBackedUpLastsAsLongAsItsBackupWould)
}

func testAnEarlierStoreThatCannotBeBackedUpLastsAsLongAsItsBackupWould(t *testing.T) {
	testrun.Long(t)
	for days, stays := range map[int]bool{29: true, 31: false} {
		w, folder := storedFolders(t, "paired-again-attic", 0)
		phone := folder("phone")
		inTheWay := strings.TrimSuffix(w.keptFiles(phone, ".db")[0], ".db") + ".backup"
		w.ok(os.MkdirAll(filepath.Join(inTheWay, "not empty"), 0o700))
		w.openLocked(phone)
		began := phone.options.Now()
		for day := range days + 1 {
			phone.options.Now = func() time.Time { return began.AddDate(0, 0, day) }
			w.ok(phone.Close())
			w.openLocked(phone)
		}
		w.reopen(phone)
		if kept := w.keptFiles(phone, ".db"); (kept != nil) != stays {
			t.Errorf("after %d days the folder keeps %q", days, kept)
		}
	}
}
