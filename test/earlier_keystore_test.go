package keystead_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"keystead.example/keystead"
)

// copyKept makes a folder of a copy of a device's earlier store.
func (w *world) copyKept(d *device) *device {
	w.Helper()
	data, err := os.ReadFile(w.keptFiles(d, ".db")[0])
	w.ok(err)
	thief := w.blank()
	w.ok(os.MkdirAll(thief.options.Dir, 0o700))
	w.ok(os.WriteFile(filepath.Join(thief.options.Dir, "vault.db"), data, 0o600))
	return thief
}

// openKept opens such a copy, with no keystore.
func (w *world) openKept(d *device) error {
	w.Helper()
	v, err := keystead.Open(context.Background(), w.copyKept(d).options)
	if err == nil {
		w.ok(v.Close())
	}
	return err
}

func TestAnEarlierStoreKeepsItsLinkKeyWrapped(t *testing.T) {
	virtual(t, testAnEarlierStoreKeepsItsLinkKeyWrapped)
}

func testAnEarlierStoreKeepsItsLinkKeyWrapped(t *testing.T) {
	w := newWorld(t, 1, 0)
	_, phone := w.halfJoined()
	w.is(w.openKept(phone), keystead.ErrKeystore)
}

func TestAFirstKeystoreCoversTheEarlierStoreToo(t *testing.T) {
	virtual(t, testAFirstKeystoreCoversTheEarlierStoreToo)
}

func testAFirstKeystoreCoversTheEarlierStoreToo(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.ok(phone.Close())
	phone.options.Keystore = newChip()
	w.cutShort(laptop, phone, "again")
	w.openLocked(phone)
	w.ok(phone.Close())
	w.is(w.openKept(phone), keystead.ErrKeystore)
}

func TestAnUnlockKeyDoesNotOpenTheEarlierStore(t *testing.T) {
	virtual(t, testAnUnlockKeyDoesNotOpenTheEarlierStore)
}

func testAnUnlockKeyDoesNotOpenTheEarlierStore(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	key, err := phone.NewUnlockKey()
	w.ok(err)
	w.ok(phone.Close())
	w.cutShort(laptop, phone, "again")
	w.openLocked(phone)
	w.ok(phone.Close())
	thief := w.copyKept(phone)
	w.openLocked(thief)
	w.is(thief.UnlockWithKey(key), keystead.ErrPassphrase)
}
