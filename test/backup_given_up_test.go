package keystead_test

import (
	"bytes"
	"errors"
	"testing"

	"keystead.example/keystead"
)

func TestABackupAndItsCheckAgreeAboutALostAttachment(t *testing.T) {
	virtual(t, testABackupAndItsCheckAgreeAboutALostAttachment)
}

func testABackupAndItsCheckAgreeAboutALostAttachment(t *testing.T) {
	for _, detached := range []bool{false, true} {
		w := newWorld(t, 1, 0)
		laptop, phone := w.create("laptop"), w.blank()
		laptop.Connect()
		smallDisk(phone, reserve)
		w.pair(laptop, phone, "phone")
		w.attach(laptop, "bank", 1<<20)
		w.eventually("the phone runs out of room", func() bool { return w.status(phone).NoRoom })
		if w.ok(laptop.Close()); detached {
			_, err := phone.Detach("bank", "file")
			w.ok(err)
		}
		w.reopen(phone)
		var backup bytes.Buffer
		said := phone.Backup(&backup)
		checked, err := keystead.VerifyBackup(t.Context(), w.paper, &backup)
		if w.ok(err); errors.Is(said, keystead.ErrPartial) == detached || len(checked.Origin.Doubts) > 0 == detached {
			t.Errorf("given up: %v; the backup says %v, and its check %v", detached, said, checked.Origin.Doubts)
		}
		if missing := w.status(phone).MissingChunks; missing == 0 || len(checked.Warnings) == 0 {
			t.Errorf("given up: %v; %d chunks are missing, and the check says %q", detached, missing, checked.Warnings)
		}
	}
}
