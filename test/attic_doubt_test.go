package keystead_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keystead.example/keystead"
)

func (w *world) expectPaths(d *device, want ...string) {
	w.Helper()
	if paths, err := d.Paths(true); err != nil || !slices.Equal(paths, want) {
		w.Fatalf("the records are %q (%v), want %q", paths, err, want)
	}
}

// missChangeAndPurge returns a laptop that has changed a record and purged "bank", and a phone that had neither edit.
func (w *world) missChangeAndPurge(changed string) (laptop, phone *device) {
	all := w.fleet(2)
	laptop, phone = all[0], all[1]
	w.set(laptop, "bank", "old")
	w.converge(all...)
	w.ok(phone.Close())
	w.ok(laptop.RemoveDevice("d1"))
	w.set(laptop, changed, "new")
	w.purgeAndErase(all[:1], "bank")
	w.converge(laptop, w.pair(laptop, phone, "again"))
	return laptop, phone
}

func TestAGuessIsNotOfferedOnceTheRecordHasComeBack(t *testing.T) {
	virtual(t, testAGuessIsNotOfferedOnceTheRecordHasComeBack)
}

func testAGuessIsNotOfferedOnceTheRecordHasComeBack(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.missChangeAndPurge("bank")
	w.unpurge(laptop, "bank")
	w.converge(laptop, phone)
	done, err := phone.Unpurge(keystead.Unpurging{PaperKey: w.paper})
	w.ok(err)
	w.expect(phone, "bank", "new")
	if done.Paths != nil {
		t.Fatalf("it came back again, as %q", done.Unsure)
	}
}

func TestARecordThatMayBeOutOfDateLeavesItsPathFree(t *testing.T) {
	virtual(t, testARecordThatMayBeOutOfDateLeavesItsPathFree)
}

func testARecordThatMayBeOutOfDateLeavesItsPathFree(t *testing.T) {
	for changed, want := range map[string][]string{"bank": {"bank", "bank (last seen)"}, "mail": {"bank", "mail"}} {
		w := newWorld(t, 1, 0)
		laptop, phone := w.missChangeAndPurge(changed)
		if done := w.unpurge(phone, "bank"); !slices.Equal(done.Unsure, []string{"bank (last seen)"}) {
			t.Fatalf("the phone is unsure of %q", done.Unsure)
		}
		w.expect(phone, "bank (last seen)", "old")
		w.converge(laptop, phone)
		w.unpurge(laptop, "bank")
		w.expect(laptop, changed, "new")
		w.expectPaths(laptop, want...)
		w.converge(laptop, phone)
		w.unpurge(laptop)
		w.unpurge(phone)
	}
}

func TestALostAtticFileIsNamedAndNoOldPasswordTakesThePath(t *testing.T) {
	virtual(t, testALostAtticFileIsNamedAndNoOldPasswordTakesThePath)
}

func testALostAtticFileIsNamedAndNoOldPasswordTakesThePath(t *testing.T) {
	for _, holdsThePurge := range []bool{true, false} {
		w := newWorld(t, 0, 0)
		d := w.create("only")
		erase := func(path string) {
			w.set(d, "junk", "junk")
			w.purgeAndErase([]*device{d}, path)
		}
		w.set(d, "bank", "old")
		erase("junk")
		first := w.atticFiles(d)[0]
		w.set(d, "bank", "new")
		if holdsThePurge {
			erase("bank")
		} else {
			erase("junk")
		}
		lost := slices.DeleteFunc(w.atticFiles(d), func(name string) bool { return name == first })[0]
		w.ok(os.Rename(lost, filepath.Join(t.TempDir(), "lost")))
		if !holdsThePurge {
			erase("bank")
		}

		done, err := d.Unpurge(keystead.Unpurging{PaperKey: w.paper, Paths: []string{"bank"}})
		if w.ok(err); !slices.Equal(done.Damaged, []string{filepath.Base(lost)}) {
			t.Errorf("the damaged files are %q", done.Damaged)
		}
		if holdsThePurge {
			w.expectPaths(d, "bank (last seen)", "junk")
		} else {
			w.expect(d, "bank", "new") // The last file's snapshot has all that the purge names.
		}
	}
}

func TestImportKnowsARecordThatHasComeBack(t *testing.T) {
	virtual(t, testImportKnowsARecordThatHasComeBack)
}

func testImportKnowsARecordThatHasComeBack(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	entries := []keystead.Entry{{Path: "site", Fields: map[string]string{"password": "old"}}}
	_, err := d.Import(entries, false)
	w.ok(err)
	for _, password := range []string{"new", "newer"} {
		w.purgeAndErase([]*device{d}, "site")
		w.unpurge(d, "site")
		if r, err := d.Inspect("site"); err != nil || len(r.Conflicts) > 0 {
			t.Fatalf("the record is %+v: %v", r, err)
		}
		w.set(d, "site", password)
		_, err = d.Import(entries, false)
		w.ok(err)
		w.unpurge(d)
		w.expectPaths(d, "site")
	}
}

// finalWhileAPeerIsAway returns a laptop and a phone that both still store a purge which the laptop has made final.
func (w *world) finalWhileAPeerIsAway() (laptop, phone *device) {
	all := w.fleet(3)
	laptop, phone = all[0], all[1]
	w.set(laptop, "final", "secret")
	w.setWithPast(laptop, "earlier")
	w.setWithPast(laptop, "later")
	w.converge(all...)
	w.ok(all[2].Close())
	w.purge(laptop, "final")
	w.ok(laptop.ForgetPurged())
	w.purge(laptop, "earlier")
	w.converge(laptop, phone)
	return laptop, phone
}

func (w *world) expectAllButTheFinalPurgeUndone(d *device) {
	w.Helper()
	w.purge(d, "later")
	w.unpurge(d, "earlier", "later")
	w.expectWithPast(d, "earlier")
	w.expectWithPast(d, "later")
}

func TestAFinalPurgeStaysFinalInABackup(t *testing.T) { virtual(t, testAFinalPurgeStaysFinalInABackup) }

func testAFinalPurgeStaysFinalInABackup(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, _ := w.finalWhileAPeerIsAway()
	var backup bytes.Buffer
	w.ok(laptop.Backup(&backup))
	d := w.blank()
	var err error
	d.Vault, err = keystead.Recover(w.context(d), d.options, vouched(keystead.Recovery{PaperKey: w.paper, Name: "new", Passphrase: passphrase}), &backup)
	w.ok(err)
	w.reopen(d)
	w.expectAllButTheFinalPurgeUndone(d)
}

func TestAFinalPurgeStaysFinalInAFolderThatIsPairedAgain(t *testing.T) {
	virtual(t, testAFinalPurgeStaysFinalInAFolderThatIsPairedAgain)
}

func testAFinalPurgeStaysFinalInAFolderThatIsPairedAgain(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.finalWhileAPeerIsAway()
	w.ok(laptop.Close())
	w.ok(phone.RemoveDevice("d0"))
	w.converge(phone, w.pair(phone, laptop, "again"))
	w.reopen(laptop)
	w.expectAllButTheFinalPurgeUndone(laptop)
}

// The vault never gets the history that the line names, and must still erase, and undo later purges.
func TestALineAboveWhatTheVaultHasHindersNothing(t *testing.T) {
	virtual(t, testALineAboveWhatTheVaultHasHindersNothing)
}

func testALineAboveWhatTheVaultHasHindersNothing(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.setWithPast(laptop, "later")
	w.converge(all...)
	laptop.Disconnect()
	w.set(laptop, "final", "secret")
	w.purge(laptop, "final")
	w.ok(errors.Join(laptop.ForgetPurged(), laptop.Close(), phone.RemoveDevice("d0")))
	w.converge(phone, w.pair(phone, laptop, "again"))
	w.purgeAndErase(all, "later")
	w.unpurge(laptop, "later")
	w.expectWithPast(laptop, "later")
}

func TestAtticFilesThatAKillLeftAreNotReadAndAreDeleted(t *testing.T) {
	virtual(t, testAtticFilesThatAKillLeftAreNotReadAndAreDeleted)
}

func testAtticFilesThatAKillLeftAreNotReadAndAreDeleted(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "bank", "password")
	w.purgeAndErase([]*device{d}, "bank")
	name := w.atticFiles(d)[0]
	data := w.fileOf(d, filepath.Base(name))
	w.ok(errors.Join(d.ForgetPurged(), os.WriteFile(name, data, 0o600)))
	w.unpurge(d)
	if w.reopen(d); w.atticFiles(d) != nil {
		t.Errorf("the attic has %q", w.atticFiles(d))
	}
}
