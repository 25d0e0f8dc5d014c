package store

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"keystead.example/keystead/internal/host/storage"
)

func TestRootOnlyReadsAnotherUsersFolder(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("giving a file to another user needs root")
	}
	s, dir := fresh(t), t.TempDir()
	ok(t, s.Commit(put("first")))
	files := snap(t, s.folder.dir)
	files.writeTo(t, dir)
	ok(t, os.Chown(dir+"/"+fileName, 54321, 54321))

	s, err := openIn(t, dir)
	ok(t, err)
	_, replacing := Lock(dir, true)
	for i, err := range []error{s.Commit(put("refused")), s.Scrub(), s.Shrink(), replacing} {
		if !errors.Is(err, storage.ErrReadOnly) {
			t.Errorf("write %d gives %v", i, err)
		}
	}
	model{}.with(put("first")).check(t, s)
	if !files.areIn(t, dir) {
		t.Error("the folder has changed")
	}
}

// A folder that Docker Desktop shares is read a mebibyte at a time, and counted in blocks of 4 KiB.
func TestSpaceIsCountedInTheUnitOfTheCounts(t *testing.T) {
	if got := spaceOf(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 10, Bavail: 2}); got != (storage.Space{Free: 8192, Total: 40960}) {
		t.Errorf("got %+v", got)
	}
}
