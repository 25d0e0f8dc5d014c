package keystead_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/kv"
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

func TestARottedChunkIsFetchedAgainFromAPeer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	d := all[1]
	w.set(all[0], "scans", "x")
	_, err := all[0].Attach("scans", "file", bytes.NewReader(noise(1000)))
	w.ok(err)
	w.converge(all...)
	w.ok(d.Close())
	w.rewrite(d, kv.Chunks, func(value []byte) []byte { value[len(value)/2] ^= 1; return value })
	w.openLocked(d)
	w.ok(d.Unlock(passphrase))
	if d.ReadAttachment("scans", "file", io.Discard) == nil {
		t.Fatal("the damage goes unnoticed")
	}
	w.converge(connect(all...)...)
	w.ok(all[0].ReadAttachment("scans", "file", io.Discard))
	knownbug.Shows(t, "L7-a-rotted-chunk-is-not-fetched-again", d.ReadAttachment("scans", "file", io.Discard))
}
