package storagetest

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/vault/kv"
)

func erasureIsWholeOrNotBegun(t *testing.T, m *Medium) {
	keys, edit := put(kv.Meta, "keys", "next"), put(kv.Log, "1", "an edit")
	d := create(t, m, put(kv.Meta, "keys", "of the vault that was left"))
	ok(t, d.move(keys))
	ok(t, errors.Join(d.Commit([]kv.Write{edit}), d.folder.AddToAttic(historyFile, []byte("erased history")), d.Close()))
	var crashes []*Medium
	m.AtWrite = func() error { crashes = append(crashes, m.Copy()); return nil }
	ok(t, errors.Join(d.folder.Erase(), d.folder.Unlock()))
	m.AtWrite = nil
	for _, left := range append(crashes, m) {
		folder, err := left.Lock(left.Dir, false)
		whole := err == nil
		if whole && left != m {
			store, err := folder.Open()
			ok(t, err)
			model{}.with(keys, edit).check(t, store)
			ok(t, store.Close())
		} else {
			fails(t, err, kv.ErrNoVault)
			left.Alter(func(stored []byte) bool {
				if len(stored) > 0 {
					t.Errorf("%d bytes are left", len(stored))
				}
				return false
			})
			folder, err = left.Lock(left.Dir, true)
			ok(t, err)
		}
		attic, err := folder.Attic()
		if err != nil || (len(attic) > 0) != whole || (folder.OldDir() != "") != whole {
			t.Errorf("the vault is there: %v, but the attic is %q and the old vault %q: %v", whole, attic, folder.OldDir(), err)
		}
		ok(t, folder.Unlock())
	}
}
