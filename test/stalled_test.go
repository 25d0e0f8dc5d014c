package keystead_test

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"keystead.example/keystead"
)

// stalling runs meanwhile before it takes the first bytes, as a suspended reader would let others.
type stalling struct {
	bytes.Buffer
	w         *world
	meanwhile func() error
}

func (s *stalling) Write(p []byte) (int, error) {
	if s.Len() == 0 {
		done := make(chan error, 1)
		go func() { done <- s.meanwhile() }()
		select {
		case err := <-done:
			s.w.ok(err)
		case <-time.After(time.Minute):
			return 0, errors.New("the vault waits for the reader")
		}
	}
	return s.Buffer.Write(p)
}

func (w *world) hasAttachment(d *device, path string, want []byte) {
	w.Helper()
	var got bytes.Buffer
	if w.ok(d.ReadAttachment(path, "file", &got)); !bytes.Equal(got.Bytes(), want) {
		w.Fatal("the attachment differs")
	}
}

func TestABackupIsOfOneMomentWhateverIsErasedWhileItsReaderStalls(t *testing.T) {
	realClock(t, "its bug is a wait for the vault's lock")
	w := newWorld(t, 0, 0)
	d, file := w.create("only"), noise(4<<20)
	w.set(d, "scans", "x")
	_, err := d.Attach("scans", "file", bytes.NewReader(file))
	w.ok(err)
	backup := &stalling{w: w, meanwhile: func() error {
		_, err := d.Purge("scans")
		err = errors.Join(err, d.ForgetPurged())
		d.Lock()
		return err
	}}
	w.ok(d.Backup(backup))
	if size := len(w.fileOf(d, "vault.db")); size >= len(file) {
		t.Fatalf("the store still has %d bytes", size)
	}
	heir := w.blank()
	heir.Vault, err = keystead.Recover(w.context(heir), heir.options, vouched(keystead.Recovery{PaperKey: w.paper, Name: "heir", Passphrase: passphrase}), backup)
	w.ok(err)
	w.hasAttachment(heir, "scans", file)
}

func TestTheVaultGoesOnWhileTheReaderOfABundleStalls(t *testing.T) {
	realClock(t, "its bug is a wait for the vault's lock")
	w := newWorld(t, 1, 0)
	all, file := w.fleet(2), noise(1<<20)
	w.reopen(all[0])
	w.reopen(all[1])
	w.set(all[0], "scans", "x")
	_, err := all[0].Attach("scans", "file", bytes.NewReader(file))
	w.ok(err)
	bundle := &stalling{w: w, meanwhile: func() error { return all[0].ReadAttachment("scans", "file", io.Discard) }}
	w.ok(all[0].WriteBundle(bundle, false))
	w.ok(all[1].ReadBundle(bundle))
	w.hasAttachment(all[1], "scans", file)
}
