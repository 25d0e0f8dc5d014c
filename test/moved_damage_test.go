package keystead_test

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
)

func TestAMoveEndsThePaperKeyOfDamagedFiles(t *testing.T) {
	virtual(t, testAMoveEndsThePaperKeyOfDamagedFiles)
}

func testAMoveEndsThePaperKeyOfDamagedFiles(t *testing.T) {
	w := newWorld(t, 1, 0)
	d, err := w.openCopy(w.losing(w.create("only"), "bank"))
	w.ok(err)
	w.replace(d)
	old := w.status(d).OldStore
	if kept, _ := filepath.Glob(filepath.Join(old, "kept-*.damaged")); len(kept) != 1 {
		t.Errorf("the old vault has these damaged files: %v", kept)
	}
	d.Connect()
	w.converge(d, w.pair(d, w.blank(), "phone"))
	w.eventually("the end of the old vault", func() bool { return w.status(d).OldStore == "" })
	if kept, _ := filepath.Glob(filepath.Join(d.options.Dir, "kept-*")); kept != nil {
		t.Errorf("the old paper key still opens %v", kept)
	}
}

func TestTheOldPaperKeyOpensNothingThatAMoveLeaves(t *testing.T) {
	virtual(t, testTheOldPaperKeyOpensNothingThatAMoveLeaves)
}

func testTheOldPaperKeyOpensNothingThatAMoveLeaves(t *testing.T) {
	w := newWorld(t, 0, 0)
	d, err := w.openCopy(w.losing(w.create("only"), "bank"))
	w.ok(err)
	w.set(d, "mail", "secret")
	oldKey, grants := w.paper, w.grantsToPaper(d)
	w.replace(d)
	left := w.leftBy(d)
	w.ok(filepath.WalkDir(d.options.Dir, func(path string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		if slices.ContainsFunc(grants, func(g []byte) bool { return bytes.Contains(data, g) }) {
			t.Errorf("%s has a grant to the old paper key", e.Name())
		}
		return err
	}))
	stolen := w.copyOf(w.filesOf(&device{options: left}))
	_, err = keystead.Recover(w.context(stolen), stolen.options, keystead.Recovery{PaperKey: oldKey, Name: "thief", Passphrase: []byte("his own passphrase")}, nil)
	w.is(err, local.ErrLeft)
	w.readLeft(left, func(left *keystead.Reader) {
		w.ok(left.Unlock(passphrase))
		if r, err := left.Get("mail"); err != nil || r.Fields["password"] != "secret" {
			t.Errorf("the passphrase reads %+v (%v)", r, err)
		}
	})
	v, err := keystead.Open(t.Context(), left)
	w.ok(err)
	w.is(v.Backup(io.Discard), local.ErrLeft)
	w.ok(v.Close())
}

// grantsToPaper reads them from a device's store.
func (w *world) grantsToPaper(d *device) (sealed [][]byte) {
	w.Helper()
	disk, err := store.Files{}.Snapshot(w.Context(), d.options.Dir)
	w.ok(err)
	var paper format.DeviceID
	w.ok(local.New(disk).Scan(kv.Acts, func(_ uint64, _ *local.Entry, a *format.Revision) error {
		if a.Kind == format.Genesis {
			paper = a.Op.Paper.ID()
		}
		for _, g := range a.Op.Grants {
			if g.To == paper {
				sealed = append(sealed, g.Sealed)
			}
		}
		return nil
	}))
	if sealed == nil {
		w.Fatal("there are no grants to the paper key")
	}
	return sealed
}
