package keystead_test

import (
	"archive/zip"
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func (w *world) keptFiles(d *device, suffix string) []string {
	w.Helper()
	files, err := filepath.Glob(filepath.Join(d.options.Dir, "kept-*"+suffix))
	w.ok(err)
	return files
}

func (w *world) openLocked(d *device) {
	w.Helper()
	var err error
	d.Vault, err = keystead.Open(w.context(d), d.options)
	w.ok(err)
}

// blankBeside returns an empty folder on another's clock, since a recovery refuses a backup from the future.
func (w *world) blankBeside(d *device) *device {
	b := w.blank()
	b.options.Now = d.options.Now
	return b
}

func (w *world) recoverFrom(d *device, backup []byte) *device {
	w.Helper()
	var err error
	recovery := keystead.Recovery{PaperKey: w.paper, Name: "rescued", Passphrase: passphrase}
	if backup == nil {
		d.Vault, err = keystead.Recover(w.context(d), d.options, recovery, nil)
	} else {
		d.Vault, err = keystead.Recover(w.context(d), d.options, vouched(recovery), bytes.NewReader(backup))
	}
	w.ok(err)
	return d
}

// cutShort pairs a closed folder again, and gives up as soon as the new store is in place. The sponsor is closed by then.
func (w *world) cutShort(sponsor, d *device, name string) {
	w.Helper()
	ctx, cancel := context.WithCancel(w.context(d))
	code, _ := w.admit(ctx, sponsor)
	d.hooks.OnJoin = func(any) { sponsor.hooks.Crash(); cancel() }
	var err error
	d.Vault, err = keystead.Join(ctx, d.options, w.setup(name), code, nil)
	w.is(err, keystead.ErrJoining)
	d.hooks.OnJoin = nil
	w.openLocked(sponsor)
	w.ok(sponsor.Unlock(passphrase))
}

// halfJoined returns a sponsor that is offline, and a closed folder whose keystore has lost its key and whose pairing was cut short.
func (w *world) halfJoined() (laptop, phone *device) {
	w.Helper()
	laptop, phone = w.withAttachment(1000), w.blank()
	phone.options.Keystore = newChip()
	w.pair(laptop, phone, "phone").Disconnect()
	w.set(phone, "bank", "two")
	w.ok(phone.Close())
	phone.options.Keystore = newChip()
	w.cutShort(laptop, phone, "again")
	return laptop, phone
}

func TestAFolderWhosePairingWasCutShortIsReadBackedUpAndRecovered(t *testing.T) {
	virtual(t, testAFolderWhosePairingWasCutShortIsReadBackedUpAndRecovered)
}

func testAFolderWhosePairingWasCutShortIsReadBackedUpAndRecovered(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.halfJoined()
	w.cutShort(laptop, phone, "once more")
	whole := func(d *device) {
		t.Helper()
		w.expect(d, "bank", "two")
		w.expectFile(d, "bank", noise(1000))
	}
	phone.options.Now = func() time.Time { return time.Now().AddDate(0, 2, 0) }
	w.openLocked(phone)
	w.reopen(phone)
	whole(phone)
	if r, _ := phone.Get("bank"); !r.MayBeOutdated() || r.AwaitHistory != r.Unreadable || r.Sync != keystead.RecordLocalOnly {
		t.Errorf("the record is shown as %+v", r)
	}
	_, err := phone.Put(keystead.Change{Path: "new", Set: map[string]string{"password": "x"}})
	w.is(err, keystead.ErrJoining)
	w.is(phone.ChangePassphrase(passphrase, []byte("another")), keystead.ErrJoining)
	if r := w.readerOf(phone, "bank"); r.Fields["password"] != "two" {
		t.Errorf("a Reader shows %+v", r)
	}

	var backup bytes.Buffer
	w.fails("a backup while joining", phone.Backup(&backup), keystead.ErrPartial)
	whole(w.recoverFrom(w.blank(), backup.Bytes()))

	w.ok(phone.Close())
	other := &world{TB: t}
	other.create("other")
	_, err = keystead.Recover(w.context(phone), phone.options, keystead.Recovery{PaperKey: other.paper, Name: "x", Passphrase: passphrase}, nil)
	w.is(err, keystead.ErrPassphrase)
	if w.openLocked(phone); !w.status(phone).Joining {
		t.Error("a wrong paper key has undone the pairing")
	}
	w.ok(phone.Close())
	w.reopen(w.recoverFrom(phone, nil))
	whole(phone)
	if s := w.status(phone); len(s.Alarms) > 0 || w.keptFiles(phone, ".db") != nil {
		t.Errorf("the folder has the alarms %+v, and %q", s.Alarms, w.keptFiles(phone, ".db"))
	}
}

func (w *world) readerOf(d *device, path string) keystead.Record {
	w.Helper()
	reader, err := keystead.OpenReader(w.Context(), d.options)
	w.ok(err)
	defer reader.Close()
	w.ok(reader.Unlock(passphrase))
	r, err := reader.Get(path)
	w.ok(err)
	return r
}

func TestAPairingThatEndsWhileLockedSealsTheEarlierStoreAndShowsItsEdits(t *testing.T) {
	virtual(t, testAPairingThatEndsWhileLockedSealsTheEarlierStoreAndShowsItsEdits)
}

func testAPairingThatEndsWhileLockedSealsTheEarlierStoreAndShowsItsEdits(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.halfJoined()
	laptop.Connect()
	w.openLocked(phone)
	phone.Connect()
	w.eventually("the pairing ends", func() bool { return !w.status(phone).Joining })
	w.ok(laptop.Close())
	if !w.status(phone).AwaitsUnlock {
		t.Error("the status does not ask for an unlock")
	}
	if r := w.readerOf(phone, "bank"); r.Fields["password"] != "two" || r.Sync != keystead.RecordLocalOnly {
		t.Errorf("a Reader shows %+v", r)
	}
	w.reopen(phone)
	w.expectLocalOnly(phone, "bank")
	w.expectSealed(phone, "bank", "two")
}

// expectSealed requires that an earlier store is left only as a backup, which has a password.
func (w *world) expectSealed(d *device, path, password string) {
	w.Helper()
	kept := w.keptFiles(d, "")
	if len(kept) != 1 || filepath.Ext(kept[0]) != ".backup" {
		w.Fatalf("the folder keeps %q", kept)
	}
	backup, err := os.ReadFile(kept[0])
	w.ok(err)
	w.expect(w.recoverFrom(w.blankBeside(d), backup), path, password)
}

// pairedAgain returns the folders of testdata/paired-again by name, some days after they were made.
func pairedAgain(t *testing.T, days int) (*world, func(name string) *device) {
	return storedFolders(t, "paired-again", days)
}

// unpackStored copies one folder of a set in testdata, takes its paper key, and returns the copy and when it was made.
func (w *world) unpackStored(set, folder string) (dir string, made time.Time) {
	dir = w.TempDir()
	packed, err := os.ReadFile(filepath.Join("testdata", set, "data.zip.zst"))
	w.ok(err)
	data, err := unpack(packed)
	w.ok(err)
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	w.ok(err)
	files, err := fs.Sub(archive, folder)
	w.ok(err)
	w.ok(os.CopyFS(dir, files))
	line := func(name string) string {
		data, err := os.ReadFile(filepath.Join(dir, name))
		w.ok(err)
		return strings.TrimSpace(string(data))
	}
	made, err = time.Parse(time.RFC3339, line("made"))
	w.ok(err)
	w.paper = line("paper-key")
	return dir, made
}

func storedFolders(t *testing.T, set string, days int) (*world, func(name string) *device) {
	w := &world{TB: t}
	dir, made := w.unpackStored(set, ".")
	return w, func(name string) *device {
		d := w.blank()
		d.options.Dir, d.options.Network.NoServers = filepath.Join(dir, name, "vault"), true
		d.options.Now = func() time.Time { return made.AddDate(0, 0, days) }
		return d
	}
}

func (w *world) expectWhole(d *device, folder string) {
	w.Helper()
	w.expect(d, "bank", "old")
	w.expect(d, "only/"+folder, "here")
	var codes bytes.Buffer
	if w.ok(d.ReadAttachment("bank", "codes", &codes)); codes.String() != "codes\n" {
		w.Fatalf("the attachment is %q", codes.String())
	}
}

func TestFoldersThatRelease040PairedAgainAreWhole(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, name := range []string{"before", "after", "twice", "complete"} {
		subtest(t, name, func(t *testing.T) {
			w, folder := pairedAgain(t, 60)
			d := folder(name)
			w.openLocked(d)
			w.reopen(d)
			w.expectWhole(d, name)
			var backup bytes.Buffer
			if err := d.Backup(&backup); w.status(d).Joining {
				w.fails("a backup while joining", err, keystead.ErrPartial)
			} else {
				w.ok(err)
			}
			w.expectWhole(w.recoverFrom(w.blankBeside(d), backup.Bytes()), name)
			w.ok(d.Close())
			if w.expectWhole(w.recoverFrom(d, nil), name); w.keptFiles(d, ".db") != nil {
				t.Errorf("the folder keeps %q", w.keptFiles(d, ""))
			}
		})
	}
}

func TestAPairingThatRelease040BeganIsCompleted(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, name := range []string{"after", "twice", "complete"} {
		subtest(t, name, func(t *testing.T) {
			w, folder := pairedAgain(t, 1)
			laptop, d := folder("laptop"), folder(name)
			w.openLocked(laptop)
			w.openLocked(d)
			var bundle bytes.Buffer
			w.ok(laptop.WriteBundle(&bundle, true))
			w.ok(d.ReadBundle(&bundle))
			w.reopen(d)
			w.expectWhole(d, name)
			w.expectSealed(d, "only/"+name, "here")
		})
	}
}

// Release 0.4.0 deleted the earlier store after 30 days. The new one has taken over its values, but cannot tell which applied.
func TestAHalfPairedFolderThatHasLostItsEarlierStoreIsRecovered(t *testing.T) {
	virtual(t, testAHalfPairedFolderThatHasLostItsEarlierStoreIsRecovered)
}

func testAHalfPairedFolderThatHasLostItsEarlierStoreIsRecovered(t *testing.T) {
	w, folder := pairedAgain(t, 60)
	d := folder("after")
	w.ok(os.Remove(w.keptFiles(d, ".db")[0]))
	w.acceptAll(w.recoverFrom(d, nil))
	w.reopen(d)
	w.expectWhole(d, "after")
}
