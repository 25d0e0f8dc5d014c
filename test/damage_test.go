package keystead_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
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

// Only what is inside a chunk, an attachment's or a snapshot's, is checked later than at opening: when it is read.
func TestAFlippedBitLeavesTheWholeVaultOrIsReported(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	d := all[0]
	w.ok(d.RemoveDevice("d1"))
	w.set(d, "junk", "x")
	_, err := d.Purge("junk")
	w.ok(err)
	_, err = d.Import([]keystead.Entry{{Path: "scan", Files: []keystead.File{{Name: "page", Data: make([]byte, 500)}}}}, false)
	w.ok(err)
	for i := range 30 {
		if w.set(d, fmt.Sprint(i%20), fmt.Sprint("value ", i)); i%10 == 0 {
			w.reopen(d)
		}
	}
	want, err := d.Export()
	w.ok(errors.Join(err, d.Close()))
	good := w.fileOf(d, "vault.db")
	used, pageSize := len(bytes.TrimRight(good, "\x00")), os.Getpagesize()
	random, reported := rand.New(rand.NewPCG(3, 4)), 0
	for round := range 300 {
		bad, at, bit := bytes.Clone(good), random.IntN(used), random.IntN(8)
		if round%3 > 0 { // the headers of pages, and their first elements
			at = at/pageSize*pageSize + random.IntN(16<<(round%3*2-2))
		}
		bad[at] ^= 1 << bit
		c := w.copyOf(map[string][]byte{"vault.db": bad})
		switch err := w.useWhole(c, want); {
		case err == nil:
		case !errors.Is(err, keystead.ErrDamaged) && !errors.As(err, new(format.VersionError)):
			t.Fatalf("bit %d of byte %d: %v", bit, at, err)
		case c.Vault == nil && !bytes.Equal(w.fileOf(c, "vault.db"), bad):
			t.Fatalf("bit %d of byte %d is reported after a write", bit, at)
		case c.Vault != nil && c.Backup(io.Discard) == nil:
			t.Fatalf("bit %d of byte %d is reported, and then backed up", bit, at)
		default:
			reported++
		}
		if c.Vault != nil {
			_ = c.Close()
		}
		w.ok(os.RemoveAll(c.options.Dir))
	}
	if reported < 30 {
		t.Errorf("only %d flips hit anything", reported)
	}
}

// useWhole saves, starts again, exports and backs up. It fails the test if any of that gives a wrong answer.
func (w *world) useWhole(d *device, want []keystead.Entry) (err error) {
	if d.Vault, err = keystead.Open(w.context(d), d.options); err != nil {
		return err
	}
	w.ok(d.Unlock(passphrase))
	if _, err := d.Put(keystead.Change{Path: "fresh", Set: map[string]string{"password": "new"}}); err != nil {
		return err
	}
	w.reopen(d)
	got, err := d.Export()
	if err != nil {
		return err
	}
	w.expect(d, "fresh", "new")
	if got = slices.DeleteFunc(got, func(e keystead.Entry) bool { return e.Path == "fresh" }); !reflect.DeepEqual(got, want) {
		w.Fatalf("the export has %d records of %d, or other ones", len(got), len(want))
	}
	if slices.ContainsFunc(w.status(d).Devices, func(p keystead.Device) bool { return p.Name == "d1" && p.State == "paired" }) {
		w.Fatal("the removed device is paired again")
	}
	return d.Backup(io.Discard)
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
func TestAnEditWithoutItsBodyIsDamage(t *testing.T) {
	t.Parallel()
	for _, body := range [][]byte{nil, []byte("another page's value")} {
		w := newWorld(t, 0, 0)
		d := w.create("only")
		w.set(d, "bank", "value")
		w.ok(d.Close())
		w.rewrite(d, kv.Bodies, func([]byte) []byte { return body })
		var err error
		if d.Vault, err = keystead.Open(w.context(d), d.options); !errors.Is(err, keystead.ErrDamaged) {
			t.Errorf("with the body %q, Open gives %v", body, err)
		}
	}
}

func TestNoBackupIsWrittenThatARecoveryWouldRefuse(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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

// Such damage is found at opening, so no command can use the folder. The way back is a peer.
func TestAFolderWithARottedEditIsRefusedUntouchedAndAPeerReplacesIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	d, peer := all[0], all[1]
	w.set(d, "bank", "value")
	w.converge(all...)
	w.ok(d.Close())
	var body []byte
	w.rewrite(d, kv.Bodies, func(last []byte) []byte { body = bytes.Clone(last); return last })
	rotted := bytes.Clone(body)
	rotted[len(rotted)/2] ^= 1
	bad := bytes.ReplaceAll(w.fileOf(d, "vault.db"), body, rotted)
	w.ok(os.WriteFile(filepath.Join(d.options.Dir, "vault.db"), bad, 0o600))

	_, err := keystead.Open(w.context(d), d.options)
	w.is(err, keystead.ErrDamaged)
	_, err = keystead.Recover(w.context(d), d.options, keystead.Recovery{PaperKey: w.paper, Name: "back", Passphrase: passphrase}, nil)
	w.is(err, keystead.ErrDamaged)
	if !bytes.Equal(w.fileOf(d, "vault.db"), bad) {
		t.Error("the damaged store was written to")
	}
	w.expect(w.pair(peer, w.blank(), "fresh"), "bank", "value")
}
