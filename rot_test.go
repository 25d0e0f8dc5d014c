package keystead_test

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"keystead.example/keystead"
)

func TestDoctorFindsTheRottedChunkThatFailsABackup(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "scans", "x")
	_, err := d.Attach("scans", "file", bytes.NewReader(noise(1<<20)))
	w.ok(errors.Join(err, d.Verify(), d.Close()))
	data := w.fileOf(d, "vault.db")
	data[len(bytes.TrimRight(data, "\x00"))/2] ^= 1 // The attachment is nearly all of the file.
	c := w.copyOf(map[string][]byte{"vault.db": data})
	c.Vault, err = keystead.Open(w.context(c), c.options)
	w.ok(err)
	if store := c.Doctor(t.Context())[0]; store.Name != "store" || store.OK {
		t.Errorf("the doctor says %+v", store)
	}
	for _, err := range []error{c.Verify(), c.Backup(io.Discard)} {
		if !errors.Is(err, keystead.ErrDamaged) {
			t.Errorf("the error is %v", err)
		}
	}
}
