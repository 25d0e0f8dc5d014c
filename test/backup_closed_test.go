package keystead_test

import (
	"bytes"
	"errors"
	"testing"

	"keystead.example/keystead"
)

// closingWriter closes a vault when it is written to.
type closingWriter func() error

func (closeVault closingWriter) Write(p []byte) (int, error) {
	_ = closeVault() // It is closed already at all but the first.
	return len(p), nil
}

func TestABackupThatCloseCutsShortSaysSo(t *testing.T) {
	virtual(t, testABackupThatCloseCutsShortSaysSo)
}

func testABackupThatCloseCutsShortSaysSo(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "bank", "value")
	_, err := d.Attach("bank", "scan", bytes.NewReader(noise(5<<20)))
	w.ok(err)
	if err := d.Backup(closingWriter(d.Close)); !errors.Is(err, keystead.ErrClosed) {
		t.Errorf("the error is %v", err)
	}
}
