package keystead_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"keystead.example/keystead"
)

func (w *world) purge(d *device, paths ...string) {
	w.Helper()
	_, err := d.Purge(paths...)
	w.ok(err)
}

func (w *world) atticFiles(d *device) []string {
	files, err := filepath.Glob(filepath.Join(d.options.Dir, "attic-*"))
	w.ok(err)
	return files
}

// purgeAndErase returns once the purge has added a file to the attic of the first device.
func (w *world) purgeAndErase(all []*device, paths ...string) {
	w.Helper()
	before := len(w.atticFiles(all[0]))
	w.purge(all[0], paths...)
	w.eventually("the purge is erased", func() bool { return len(w.atticFiles(all[0])) > before })
	if len(all) > 1 {
		w.converge(all...)
	}
}

func (w *world) unpurge(d *device, want ...string) keystead.Unpurged {
	w.Helper()
	done, err := d.Unpurge(keystead.Unpurging{PaperKey: w.paper})
	if err != nil || !slices.Equal(done.Paths, want) || done.Incomplete != nil {
		w.Fatalf("%+v came back (%v), want %q", done, err, want)
	}
	return done
}

// setWithPast gives a record an old password, an old attachment, and current ones.
func (w *world) setWithPast(d *device, path string) {
	w.Helper()
	for _, age := range []string{"old", "new"} {
		w.set(d, path, age+" password")
		_, err := d.Attach(path, "codes", strings.NewReader(age+" codes"))
		w.ok(err)
	}
}

func (w *world) expectWithPast(d *device, path string) {
	w.Helper()
	history, err := d.History(path)
	w.ok(err)
	for _, age := range []string{"new", "old"} {
		w.expect(d, path, age+" password")
		if got := w.attached(d, path, "codes"); got != age+" codes" {
			w.Fatalf("the attachment of %s is %q, and not the %s one", path, got, age)
		}
		var old []string
		for _, v := range history {
			if !v.Current && age == "new" {
				old = append(old, v.ID)
			}
		}
		_, err = d.Choose(old...)
		w.ok(err)
	}
}

func (w *world) attached(d *device, path, name string) string {
	w.Helper()
	var contents bytes.Buffer
	w.ok(d.ReadAttachment(path, name, &contents))
	return contents.String()
}

func TestMakingPurgesFinalSparesLaterOnes(t *testing.T) {
	virtual(t, testMakingPurgesFinalSparesLaterOnes)
}

func testMakingPurgesFinalSparesLaterOnes(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.setWithPast(laptop, "bank")
	w.set(laptop, "junk", "junk")
	w.converge(all...)
	phone.Disconnect()
	w.purge(laptop, "junk")
	w.ok(laptop.ForgetPurged())
	w.unpurge(laptop)
	if stores, err := laptop.StoresPurged(); err != nil || !stores {
		t.Errorf("with a peer away, StoresPurged gives %t, %v", stores, err)
	}
	phone.Connect()
	w.eventually("the bytes are erased", func() bool { stores, err := laptop.StoresPurged(); return err == nil && !stores })
	if files := w.atticFiles(laptop); files != nil {
		t.Errorf("final history went to the attic: %q", files)
	}
	w.purgeAndErase(all, "bank")
	w.unpurge(laptop, "bank")
	w.expectWithPast(laptop, "bank")
}

func TestAPurgeThatComesWhileTheOwnerIsAskedIsNotMadeFinal(t *testing.T) {
	virtual(t, testAPurgeThatComesWhileTheOwnerIsAskedIsNotMadeFinal)
}

func testAPurgeThatComesWhileTheOwnerIsAskedIsNotMadeFinal(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "bank", "password")
	count, err := d.EditCount()
	w.ok(err)
	w.purgeAndErase([]*device{d}, "bank")
	if err := d.ForgetPurgedAt(count); !errors.Is(err, keystead.ErrChanged) {
		t.Errorf("ForgetPurgedAt gives %v", err)
	}
	w.unpurge(d, "bank")
	w.ok(d.ForgetPurgedAt(count + 2))
}

func TestADamagedAtticFileSpoilsNoOther(t *testing.T) { virtual(t, testADamagedAtticFileSpoilsNoOther) }

func testADamagedAtticFileSpoilsNoOther(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "junk", "junk")
	w.purgeAndErase([]*device{d}, "junk")
	damaged := w.atticFiles(d)[0]
	w.setWithPast(d, "bank")
	w.purgeAndErase([]*device{d}, "bank")
	data, err := os.ReadFile(damaged)
	w.ok(err)
	data[len(data)-20] ^= 1
	w.ok(os.WriteFile(damaged, data, 0o600))

	if done := w.unpurge(d, "bank"); !slices.Equal(done.Damaged, []string{filepath.Base(damaged)}) {
		t.Errorf("the damaged files are %q", done.Damaged)
	}
	w.expectWithPast(d, "bank")
	if _, err := d.Unpurge(keystead.Unpurging{PaperKey: w.paper}); !strings.Contains(fmt.Sprint(err), filepath.Base(damaged)) {
		t.Errorf("with nothing else to find, the error is %v", err)
	}
}

func TestAFolderThatIsPairedAgainCanStillUndoItsPurges(t *testing.T) {
	virtual(t, testAFolderThatIsPairedAgainCanStillUndoItsPurges)
}

func testAFolderThatIsPairedAgainCanStillUndoItsPurges(t *testing.T) {
	for _, backupIsOlder := range []bool{false, true} {
		w := newWorld(t, 1, 0)
		all := w.fleet(2)
		laptop, phone := all[0], all[1]
		var backup bytes.Buffer
		w.ok(phone.Backup(&backup))
		w.setWithPast(laptop, "erased")
		w.converge(all...)
		w.purgeAndErase(all, "erased")
		if !backupIsOlder {
			backup.Reset()
			w.ok(phone.Backup(&backup))
		}
		w.ok(errors.Join(phone.Close(), laptop.Close()))

		desktop := w.blank()
		var err error
		recovery := keystead.Recovery{PaperKey: w.paper, Name: "desktop", Passphrase: passphrase}
		desktop.Vault, err = keystead.Recover(w.context(desktop), desktop.options, vouched(recovery), &backup)
		w.ok(err)
		desktop.Connect()
		w.converge(desktop, w.pair(desktop, laptop, "laptop"))
		w.reopen(laptop)
		w.unpurge(laptop, "erased")
		w.expectWithPast(laptop, "erased")
	}
}

func TestAFolderThatIsPairedAgainKeepsWhatTheVaultErasedMeanwhile(t *testing.T) {
	virtual(t, testAFolderThatIsPairedAgainKeepsWhatTheVaultErasedMeanwhile)
}

func testAFolderThatIsPairedAgainKeepsWhatTheVaultErasedMeanwhile(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.setWithPast(laptop, "bank")
	w.converge(all...)
	w.ok(phone.Close())
	w.ok(laptop.RemoveDevice("d1"))
	w.purgeAndErase(all[:1], "bank")
	w.converge(laptop, w.pair(laptop, phone, "again"))
	w.reopen(phone)
	w.unpurge(phone, "bank")
	w.expectWithPast(phone, "bank")
}

// With the keys, a thief can put back a likeness of what he purged, and then spoil that.
func TestALikenessDoesNotStandInForAPurgedRecord(t *testing.T) {
	virtual(t, testALikenessDoesNotStandInForAPurgedRecord)
}

func testALikenessDoesNotStandInForAPurgedRecord(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	likeness := []keystead.Entry{{Path: "bank", Fields: map[string]string{"password": "real"}}}
	for range 2 {
		_, err := d.Import(likeness, false)
		w.ok(err)
		if len(w.atticFiles(d)) == 0 {
			w.purgeAndErase([]*device{d}, "bank")
		}
	}
	w.set(d, "bank", "planted")
	w.unpurge(d, "bank")
	w.expect(d, "bank (2)", "real")
}

func TestAPurgeOnAFullPhoneIsErased(t *testing.T) { virtual(t, testAPurgeOnAFullPhoneIsErased) }

func testAPurgeOnAFullPhoneIsErased(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.create("laptop"), w.blank()
	laptop.Connect()
	smallDisk(phone, reserve+1<<20)
	w.pair(laptop, phone, "phone")
	w.set(laptop, "junk", "junk")
	w.set(laptop, "scans", "scans")
	_, err := laptop.Attach("scans", "file", bytes.NewReader(noise(3<<20)))
	w.ok(err)
	w.eventually("the phone runs out of room", func() bool { return w.status(phone).NoRoom })
	w.purge(phone, "junk")
	w.eventually("both have erased", func() bool { return w.atticFiles(laptop) != nil && w.atticFiles(phone) != nil })
}

func TestErasingWaitsForRoomInTheAttic(t *testing.T) { virtual(t, testErasingWaitsForRoomInTheAttic) }

func testErasingWaitsForRoomInTheAttic(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.create("laptop"), w.blank()
	laptop.Connect()
	var free atomic.Int64
	free.Store(reserve/2 + 100<<10)
	phone.hooks.DiskSpace = func() (int64, int64) { return free.Load(), 64 << 20 }
	w.pair(laptop, phone, "phone")
	w.set(laptop, "large", strings.Repeat("x", 200<<10))
	w.converge(laptop, phone)
	w.purgeAndErase([]*device{laptop, phone}, "large")
	w.set(laptop, "later", "arrives")
	if w.converge(laptop, phone); w.atticFiles(phone) != nil {
		t.Fatal("the attic took the room that records need")
	}
	free.Store(reserve)
	w.reopen(phone)
	phone.Connect()
	w.eventually("the phone has erased", func() bool { return w.atticFiles(phone) != nil })
}

func TestUndoTakesBackAnUnpurge(t *testing.T) { virtual(t, testUndoTakesBackAnUnpurge) }

func testUndoTakesBackAnUnpurge(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.setWithPast(d, "bank")
	w.purge(d, "bank")
	_, err := d.Undo(w.unpurge(d, "bank").Edit)
	w.ok(err)
	if r, err := d.Inspect("bank"); err != nil || !r.Trashed {
		t.Errorf("the record is %+v: %v", r, err)
	}
}
