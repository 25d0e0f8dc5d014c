package keystead_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
)

// originOf returns what a recovery says of the device's backup, less the ID and the date, which tell an owner who has lost every device nothing.
func (w *world) originOf(d *device) (origin keystead.BackupOrigin) {
	w.Helper()
	var backup bytes.Buffer
	w.ok(d.Backup(&backup))
	stop, blank := errors.New("seen"), w.blank()
	check := func(o keystead.BackupOrigin) error { origin = o; return stop }
	_, err := keystead.Recover(w.context(blank), blank.options, keystead.Recovery{PaperKey: w.paper, Name: "new", Passphrase: passphrase, CheckBackup: check}, &backup)
	w.is(err, stop)
	origin.DeviceID, origin.Time = "", time.Time{}
	return origin
}

func TestARemovedDevicesBackupDoesNotPassForItsRemovers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.reopen(laptop)
	w.reopen(phone)
	w.ok(laptop.RemoveDevice("d1"))
	genuine := w.originOf(laptop)
	if reflect.DeepEqual(w.originOf(phone), genuine) {
		t.Fatal("the backups look alike before the phone has changed its name")
	}
	w.ok(phone.RemoveDevice("d0"))
	w.ok(phone.Renew("d0", passphrase, false))
	w.ok(phone.Renew("", passphrase, false))
	var wrong error
	if reflect.DeepEqual(w.originOf(phone), genuine) {
		wrong = fmt.Errorf("both backups are introduced as %+v", genuine)
	}
	knownbug.Shows(t, "S2-a-thiefs-backup-passes-for-the-owners", wrong)
}

func TestACopyOfAnOpenFolderWithoutItsTailSaysSo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "first", "in vault.db")
	w.set(d, "second", "only in the tail")
	c := w.copyOf(map[string][]byte{"vault.db": w.fileOf(d, "vault.db")})
	var err, wrong error
	if c.Vault, err = keystead.Open(w.context(c), c.options); !errors.Is(err, keystead.ErrDamaged) {
		w.ok(err)
		w.ok(c.Unlock(passphrase))
		w.expect(c, "first", "in vault.db")
		if _, err := c.Get("second"); err != nil && found(c, "restored") == nil {
			wrong = fmt.Errorf("with no alarm: %w", err)
		}
	}
	knownbug.Shows(t, "L7-a-copy-without-its-tail-looks-whole", wrong)
}
