package keystead_test

import (
	"bytes"
	"errors"
	"testing"

	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/vault/kv"
)

// Some stored lists have no bound, such as the chunks that wait to be handed over.
func TestABackupTakesAStoredValueOfAnySize(t *testing.T) {
	virtual(t, testABackupTakesAStoredValueOfAnySize)
}

func testABackupTakesAStoredValueOfAnySize(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "bank", "value")
	w.ok(d.Close())
	folder, err := store.Lock(d.options.Dir, false)
	w.ok(err)
	s, err := folder.Open()
	w.ok(err)
	w.ok(errors.Join(s.Commit([]kv.Write{{Table: kv.Meta, Key: []byte("a long list"), Value: noise(5 << 20)}}), s.Settle(), s.Close(), folder.Unlock()))
	w.openLocked(d)
	var backup bytes.Buffer
	w.ok(d.Backup(&backup))
	w.expect(w.recoverFrom(w.blank(), backup.Bytes()), "bank", "value")
}
