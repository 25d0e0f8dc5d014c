package keystead_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func TestTheOldPassphraseOpensNothingOnATightDisk(t *testing.T) {
	virtual(t, testTheOldPassphraseOpensNothingOnATightDisk)
}

func testTheOldPassphraseOpensNothingOnATightDisk(t *testing.T) {
	testrun.Long(t)
	w, folder := storedFolders(t, "paired-again-attic", 1)
	phone := folder("phone")
	smallDisk(phone, 1)
	w.openLocked(phone)
	w.reopen(phone)
	w.ok(phone.ChangePassphrase(passphrase, []byte("quite another")))
	if w.keptFiles(phone, ".db") == nil {
		t.Fatal("the earlier store is gone")
	}
	var wrong error
	for _, kept := range w.keptFiles(phone, ".db") {
		data, err := os.ReadFile(kept)
		w.ok(err)
		copied := w.blank()
		copied.options.Dir, copied.options.Now, copied.options.Network.NoServers = t.TempDir(), phone.options.Now, true
		w.ok(os.WriteFile(filepath.Join(copied.options.Dir, "vault.db"), data, 0o600))
		if w.openLocked(copied); copied.Unlock(passphrase) == nil {
			wrong = fmt.Errorf("the old passphrase opens %s", filepath.Base(kept))
		}
		w.ok(copied.Close())
	}
	w.ok(wrong)
}

// The small disk only reports its size, so the write that would fill a real one succeeds here.
func TestNoBackupOfAnEarlierStoreIsWrittenWithoutRoom(t *testing.T) {
	virtual(t, testNoBackupOfAnEarlierStoreIsWrittenWithoutRoom)
}

func testNoBackupOfAnEarlierStoreIsWrittenWithoutRoom(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.set(laptop, "bank", "precious")
	w.converge(all...)
	w.ok(phone.Close())
	smallDisk(phone, 1)
	phone = w.pair(laptop, phone, "again")
	w.converge(laptop, phone)
	w.reopen(phone)
	w.expect(phone, "bank", "precious")
	var wrong error
	if w.keptFiles(phone, ".backup") != nil {
		wrong = errors.New("the backup was written to a disk that reports no room")
	}
	w.ok(wrong)
}

func TestARenewedFolderThatIsPairedAgainListsNoPurgeThatIsHeld(t *testing.T) {
	virtual(t, testARenewedFolderThatIsPairedAgainListsNoPurgeThatIsHeld)
}

func testARenewedFolderThatIsPairedAgainListsNoPurgeThatIsHeld(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.set(laptop, "bank", "precious")
	w.converge(all...)
	w.reopen(phone)
	w.ok(laptop.RemoveDevice("d1"))
	w.ok(phone.RenewAnyway("", passphrase))
	_, err := phone.Purge("bank")
	w.ok(errors.Join(err, phone.Close()))
	phone = w.pair(laptop, phone, "again")
	w.converge(laptop, phone)
	w.expect(phone, "bank", "precious")
	listed, err := phone.Purges()
	w.ok(err)
	var wrong error
	if slices.ContainsFunc(listed, func(e keystead.LogEntry) bool { return e.Action == "purge" }) {
		wrong = fmt.Errorf("it lists %+v", listed)
	}
	w.ok(wrong)
}
