package keystead_test

import (
	"path/filepath"
	"testing"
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
