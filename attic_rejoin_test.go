package keystead_test

import (
	"testing"
	"time"

	"keystead.example/keystead"
)

func TestAFolderThatTheLastReleasePairedAgainGivesBackPurgedAttachments(t *testing.T) {
	t.Parallel()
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

func TestPurgesThatAreFinalStaySoInAFolderThatTheLastReleasePairedAgain(t *testing.T) {
	t.Parallel()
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
