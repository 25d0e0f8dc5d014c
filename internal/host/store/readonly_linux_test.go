package store

import (
	"errors"
	"os"
	"testing"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/store/storetest"
)

func TestAReadOnlyFolderIsReadAndLeftAlone(t *testing.T) {
	for _, hasLock := range []bool{true, false} {
		s, dir := fresh(t), t.TempDir()
		ok(t, s.Commit(put("in the tail")))
		files := snap(t, s.folder.dir)
		if files[stagedName] = []byte("left by a crash"); !hasLock {
			delete(files, lockName)
		}
		files.writeTo(t, dir)
		storetest.ReadOnly(t, dir)

		s, err := openIn(t, dir)
		ok(t, err)
		s.Prepare()
		for i, err := range []error{s.Commit(put("refused")), s.Tidy(), s.Settle(), s.Scrub(), s.Shrink()} {
			if !errors.Is(err, storage.ErrReadOnly) || errors.Is(err, storage.ErrMaybeSaved) {
				t.Errorf("write %d gives %v", i, err)
			}
		}
		ok(t, errors.Join(s.Trim(), s.Check()))
		model{}.with(put("in the tail")).check(t, s)
		if !files.areIn(t, dir) {
			t.Error("the folder has changed")
		}
	}
}

func TestAStoreThatIsWritableAgainTakesCommits(t *testing.T) {
	s := fresh(t)
	storetest.ReadOnly(t, s.folder.dir)
	if ok(t, s.Trim()); !s.ReadOnly() {
		t.Fatal("it is writable")
	}
	ok(t, os.Chmod(s.folder.path(fileName), 0o600))
	ok(t, errors.Join(s.Trim(), s.Commit(put("first"))))
	model{}.with(put("first")).check(t, restart(t, s))
}
