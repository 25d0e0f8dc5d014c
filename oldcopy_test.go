package keystead_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestReadingACopyOfTheFolderLeavesTheLiveOneAsItWas(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	live := all[0]
	copyFolder := func() *device {
		w.ok(live.Close())
		c := w.blank()
		c.options.StateDir = live.options.StateDir
		w.ok(os.CopyFS(c.options.Dir, os.DirFS(live.options.Dir)))
		w.openLocked(live)
		return c
	}
	alarmed := func(d *device) bool {
		if d.Vault != nil {
			w.ok(d.Close())
		}
		w.openLocked(d)
		w.ok(d.Unlock(passphrase))
		_, err := d.Get("bank")
		w.ok(err)
		raised := found(d, "restored") != nil
		w.ok(d.Close())
		return raised
	}
	w.set(live, "bank", "old")
	w.ok(all[1].Close())
	first, second, inPlace := copyFolder(), copyFolder(), copyFolder()
	w.ok(live.Unlock(passphrase))
	w.set(live, "bank", "new")
	w.ok(live.Close())
	if !alarmed(first) || !alarmed(second) || !alarmed(first) {
		t.Error("an old copy raises no alarm")
	}
	if alarmed(live) {
		t.Fatal("the live folder is taken for restored")
	}
	// The live folder is still guarded.
	alarmed(second)
	w.ok(os.WriteFile(filepath.Join(live.options.Dir, "vault.db"), w.fileOf(inPlace, "vault.db"), 0o600))
	if !alarmed(live) {
		t.Error("putting an old store back raises no alarm")
	}
}
