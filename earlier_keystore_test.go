package keystead_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
)

// openKept opens a copy of a half-joined folder's earlier store as a vault, with no keystore.
func (w *world) openKept(d *device) error {
	w.Helper()
	data, err := os.ReadFile(w.keptFiles(d, ".db")[0])
	w.ok(err)
	thief := w.blank()
	w.ok(os.MkdirAll(thief.options.Dir, 0o700))
	w.ok(os.WriteFile(filepath.Join(thief.options.Dir, "vault.db"), data, 0o600))
	v, err := keystead.Open(context.Background(), thief.options)
	if err == nil {
		w.ok(v.Close())
	}
	return err
}

func TestAnEarlierStoreKeepsItsLinkKeyWrapped(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 0)
	_, phone := w.halfJoined()
	w.is(w.openKept(phone), keystead.ErrKeystore)
}

func TestAFirstKeystoreCoversTheEarlierStoreToo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.ok(phone.Close())
	phone.options.Keystore = newChip()
	w.cutShort(laptop, phone, "again")
	w.openLocked(phone)
	w.ok(phone.Close())
	wrong := errors.New("a copy of the earlier store can speak for the folder's earlier identity")
	if err := w.openKept(phone); err != nil {
		w.is(err, keystead.ErrKeystore)
		wrong = nil
	}
	knownbug.Shows(t, "S4-an-earlier-store-is-not-wrapped", wrong)
}
