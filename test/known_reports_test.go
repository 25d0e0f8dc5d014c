package keystead_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"keystead.example/keystead"
)

func TestADeviceThatStaysOfflineFindsItsPeerStale(t *testing.T) {
	t.Parallel()
	showsIfTriggered(t, "a-device-that-stays-offline-raises-no-stale", func(offline bool) error {
		w := newWorld(t, 1, 1)
		laptop, phone := w.twoWithABank()
		w.ok(phone.Close())
		w.ok(w.takeTurns(laptop))
		w.shiftClock(laptop).Store(int64(10 * 24 * time.Hour))
		if w.reopen(laptop); !offline {
			w.ok(laptop.Sync(w.context(laptop)))
		}
		if found(laptop, keystead.FindingStale) == nil {
			return errors.New("the phone has been silent for ten days, and is not stale")
		}
		return nil
	})
}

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
