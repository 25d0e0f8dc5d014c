package keystead_test

import (
	"errors"
	"path/filepath"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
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
	d := w.create("only")
	w.set(d, "bank", "secret")
	w.replace(d)
	stolen := w.copyOf(w.filesOf(&device{options: w.leftBy(d)}))
	var wrong error
	if v, err := keystead.Recover(w.context(stolen), stolen.options, keystead.Recovery{PaperKey: w.paper, Name: "thief", Passphrase: []byte("his own passphrase")}, nil); err == nil {
		if r, _ := v.Get("bank"); r.Fields["password"] == "secret" {
			wrong = errors.New("the old paper key reads the vault that was left")
		}
		w.ok(v.Close())
	}
	knownbug.Shows(t, "the-old-paper-key-opens-the-vault-that-was-left", wrong)
}
