package keystead_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"keystead.example/keystead"
)

func TestABackupAndItsCheckAgreeAboutALostAttachment(t *testing.T) {
	t.Parallel()
	showsIfTriggered(t, "backup-is-silent-about-a-lost-earlier-attachment", func(detached bool) error {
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
		if w.ok(err); errors.Is(said, keystead.ErrPartial) != (len(checked.Warnings) > 0) {
			return errors.Join(fmt.Errorf("only one of the backup and its check warns; the check says %q", checked.Warnings), said)
		}
		return nil
	})
}
