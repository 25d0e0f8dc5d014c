package keystead_test

import (
	"bytes"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
)

// shiftClock reopens a device with a clock that is ahead by what is stored in the result.
func (w *world) shiftClock(d *device) *atomic.Int64 {
	ahead := new(atomic.Int64)
	d.options.Now = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	if d.Vault != nil {
		w.reopen(d)
	}
	return ahead
}

func (w *world) recoverAs(backup []byte, d *device, name string) (err error) {
	d.Vault, err = keystead.Recover(w.context(d), d.options, vouched(keystead.Recovery{PaperKey: w.paper, Name: name, Passphrase: passphrase}), bytes.NewReader(backup))
	return err
}

func TestNoClockDecidesBetweenTwoRecoveries(t *testing.T) {
	virtual(t, testNoClockDecidesBetweenTwoRecoveries)
}

func testNoClockDecidesBetweenTwoRecoveries(t *testing.T) {
	w := newWorld(t, 1, 1)
	laptop := w.create("laptop")
	w.set(laptop, "bank", "good")
	var backup bytes.Buffer
	w.ok(laptop.Backup(&backup))
	w.ok(laptop.Close())

	lost, later := w.blank(), w.blank()
	w.ok(w.recoverAs(backup.Bytes(), lost, "lost"))
	w.shiftClock(later).Store(int64(-24 * time.Hour))
	w.ok(w.recoverAs(backup.Bytes(), later, "later"))
	w.set(later, "mail", "between")
	connect(lost, later)
	w.eventually("both are out, with an alarm", func() bool {
		return found(lost, "removed") != nil && found(later, "removed") != nil && found(later, "contested") != nil
	})
	if next := found(later, "contested").Next; !strings.Contains(next, "keystead recover") {
		t.Errorf("the next step is %q", next)
	}

	w.ok(later.Close())
	var err error
	later.Vault, err = keystead.Recover(w.context(later), later.options, keystead.Recovery{PaperKey: w.paper, Name: "later", Passphrase: passphrase}, nil)
	w.ok(err)
	later.Connect()
	w.eventually("the lost machine has heard", func() bool { return w.status(lost).Standing == keystead.Removed })
	w.set(later, "bank", "new")
	if w.expect(later, "mail", "between"); len(w.status(later).Alarms) > 0 {
		t.Errorf("alarms stand: %+v", w.status(later).Alarms)
	}
}

// Owner and thief start from one folder, and each pairs a tablet that removes it.
func TestAThiefWithTheFirstDeviceCannotImitateTheOwnersBackup(t *testing.T) {
	virtual(t, testAThiefWithTheFirstDeviceCannotImitateTheOwnersBackup)
}

func testAThiefWithTheFirstDeviceCannotImitateTheOwnersBackup(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, stolen := w.create("laptop"), w.blank()
	w.ok(laptop.Close())
	w.ok(os.CopyFS(stolen.options.Dir, os.DirFS(laptop.options.Dir)))
	var backups [2]bytes.Buffer
	var ids []string
	for i, first := range []*device{laptop, stolen} {
		w.openLocked(first)
		w.ok(first.Unlock(passphrase))
		first.Connect()
		tablet := w.pair(first, w.blank(), "tablet")
		w.ok(first.Close())
		w.ok(tablet.RemoveDevice("laptop"))
		w.ok(tablet.Backup(&backups[i]))
		for _, d := range w.status(tablet).Devices {
			if d.Self {
				ids = append(ids, d.ID)
			}
		}
		w.ok(tablet.Close())
	}
	fresh := w.blank()
	attempt := func(signer string, backup io.Reader) (err error) {
		r := keystead.Recovery{PaperKey: w.paper, Name: "new", Passphrase: passphrase, Signer: signer}
		fresh.Vault, err = keystead.Recover(w.context(fresh), fresh.options, vouched(r), backup)
		return err
	}
	w.is(attempt(ids[0], &backups[1]), keystead.ErrSigner)
	w.is(attempt(ids[0][:11], bytes.NewReader(backups[0].Bytes())), keystead.ErrInvalid)
	w.is(keystead.BackupOrigin{}.CheckSigner(ids[0]), keystead.ErrSigner) // not signed
	w.ok(attempt(ids[0][:24], &backups[0]))
}
