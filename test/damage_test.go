package keystead_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/vault/kv"
)

// copyOf returns a closed device with some files in its folder, and no second copy of the head to help it.
func (w *world) copyOf(files map[string][]byte) *device {
	d := w.blank()
	d.hooks.NoSync = true
	w.ok(os.MkdirAll(d.options.Dir, 0o700))
	for name, data := range files {
		w.ok(os.WriteFile(filepath.Join(d.options.Dir, name), data, 0o600))
	}
	return d
}

func (w *world) fileOf(d *device, name string) []byte {
	data, err := os.ReadFile(filepath.Join(d.options.Dir, name))
	w.ok(err)
	return data
}

// rewrite changes the last entry of a table in a closed store, with all checksums right.
func (w *world) rewrite(d *device, table kv.Table, change func(value []byte) []byte) {
	folder, err := store.Lock(d.options.Dir, false)
	w.ok(err)
	s, err := folder.Open()
	w.ok(err)
	var last kv.Write
	w.ok(s.Scan(table, func(key, value []byte) error { last = kv.Write{Table: table, Key: key, Value: value}; return nil }))
	last.Value = change(last.Value)
	w.ok(errors.Join(s.Commit([]kv.Write{last}), s.Settle(), s.Close(), folder.Unlock()))
}

// An earlier release may have let damage spread, and then written it all out again.
func TestAnEditWithoutItsBodyIsDamage(t *testing.T) { virtual(t, testAnEditWithoutItsBodyIsDamage) }

func testAnEditWithoutItsBodyIsDamage(t *testing.T) {
	for _, body := range [][]byte{nil, []byte("another page's value")} {
		w := newWorld(t, 0, 0)
		d := w.create("only")
		w.set(d, "bank", "value")
		w.ok(d.Close())
		w.rewrite(d, kv.Bodies, func([]byte) []byte { return body })
		if w.openLocked(d); found(d, "restored") == nil || len(w.status(d).Doubts) != 1 || w.status(d).Doubts[0].Reason != keystead.DoubtLost {
			t.Errorf("with the body %q, there is no alarm or no doubt", body)
		}
	}
}

func TestNoBackupIsWrittenThatARecoveryWouldRefuse(t *testing.T) {
	virtual(t, testNoBackupIsWrittenThatARecoveryWouldRefuse)
}

func testNoBackupIsWrittenThatARecoveryWouldRefuse(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "bank", "value")
	w.ok(d.Close())
	w.rewrite(d, kv.Log, func(value []byte) []byte {
		value[len(value)-30] ^= 1 // in the signature, which no start checks
		return value
	})
	var err error
	d.Vault, err = keystead.Open(w.context(d), d.options)
	w.ok(err)
	var file bytes.Buffer
	if err := d.Backup(&file); err == nil || file.Len() > 0 {
		t.Errorf("Backup writes %d bytes, and gives %v", file.Len(), err)
	}
}

func TestACopyWhoseFilesAreFromTwoMomentsSaysSo(t *testing.T) {
	virtual(t, testACopyWhoseFilesAreFromTwoMomentsSaysSo)
}

func testACopyWhoseFilesAreFromTwoMomentsSaysSo(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "first", "in vault.db")
	w.set(d, "early", "only in the tail")
	files := map[string][]byte{"vault.db": w.fileOf(d, "vault.db")}
	w.reopen(d)
	w.set(d, "late", "over it")
	files["vault.tail"] = w.fileOf(d, "vault.tail")
	c := w.copyOf(files)
	reader, err := keystead.OpenReader(w.context(c), c.options)
	if w.ok(err); len(reader.Findings()) != 1 {
		t.Errorf("a Reader finds %+v", reader.Findings())
	}
	c.Vault, err = keystead.Open(w.context(c), c.options)
	w.ok(err)
	if w.reopen(c); found(c, "restored") == nil {
		t.Error("the copy raises no alarm")
	}
}

func TestACopyOfAnOpenFolderWithoutItsTailSaysSo(t *testing.T) {
	virtual(t, testACopyOfAnOpenFolderWithoutItsTailSaysSo)
}

func testACopyOfAnOpenFolderWithoutItsTailSaysSo(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "first", "in vault.db")
	w.set(d, "second", "only in the tail")
	open := w.fileOf(d, "vault.db")
	w.ok(d.Close())
	for _, files := range []map[string][]byte{{"vault.db": open}, {"vault.db": open, "vault.tail": nil}, {"vault.db": w.fileOf(d, "vault.db")}} {
		c := w.copyOf(files)
		var err error
		c.Vault, err = keystead.Open(w.context(c), c.options)
		w.ok(err)
		w.ok(c.Unlock(passphrase))
		w.expect(c, "first", "in vault.db")
		if _, err := c.Get("second"); (err != nil) != (found(c, "restored") != nil) {
			t.Errorf("the last edit gives %v, and the alarm is %v", err, found(c, "restored"))
		}
	}
}

// A backup program copies the tail first, and vault.db after one more edit.
func TestACopyOfAnOpenFolderWithAnOlderTailSaysSo(t *testing.T) {
	virtual(t, testACopyOfAnOpenFolderWithAnOlderTailSaysSo)
}

func testACopyOfAnOpenFolderWithAnOlderTailSaysSo(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "first", "in vault.db")
	w.set(d, "second", "in both tails")
	older := w.fileOf(d, "vault.tail")
	w.set(d, "third", "in the later tail")
	read := func(tail []byte) error {
		c := w.copyOf(map[string][]byte{"vault.db": w.fileOf(d, "vault.db"), "vault.tail": tail})
		var err error
		c.Vault, err = keystead.Open(w.context(c), c.options)
		w.ok(err)
		w.ok(c.Unlock(passphrase))
		w.expect(c, "second", "in both tails")
		if _, err := c.Get("third"); err != nil && found(c, "restored") == nil {
			return errors.New("the last edit is missing, with no alarm")
		}
		return nil
	}
	if err := read(w.fileOf(d, "vault.tail")); err != nil {
		t.Fatalf("with the later tail: %v", err)
	}
	w.ok(read(older))
}

func (w *world) lastBody(d *device) (body []byte) {
	w.rewrite(d, kv.Bodies, func(last []byte) []byte { body = bytes.Clone(last); return last })
	return body
}
