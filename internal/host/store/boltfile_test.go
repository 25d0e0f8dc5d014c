package store

import (
	"bytes"
	"errors"
	"os"
	"syscall"
	"testing"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/vault/kv"
)

func TestABadByteInAMetaPageUndoesNoCommit(t *testing.T) {
	s := fresh(t)
	for _, value := range []string{"odd " + large, "even " + large} {
		ok(t, s.Commit(put(value)))
		good := read(t, s, fileName)
		for page := range 2 {
			for at := 0; at < metaAt+metaSize; at += 5 {
				bad := bytes.Clone(good)
				bad[page*os.Getpagesize()+at] ^= 4
				cut(t, s, fileName, bad)
				model{}.with(put(value)).check(t, s)
			}
		}
	}
}

func TestOnlyWhatTheFileHoldsMakesItDamaged(t *testing.T) {
	s := fresh(t)
	for cause, want := range map[error]error{
		syscall.ENOMEM: syscall.ENOMEM, syscall.EIO: syscall.EIO, syscall.EMFILE: syscall.EMFILE,
		syscall.ENOLCK: storage.ErrNoLocks, syscall.EOPNOTSUPP: storage.ErrNoLocks, bolterrors.ErrTimeout: storage.ErrInUse,
		bolterrors.ErrInvalid: kv.ErrDamaged, bolterrors.ErrChecksum: kv.ErrDamaged,
	} {
		got := s.db.explain(cause)
		if !errors.Is(got, want) || errors.Is(got, kv.ErrDamaged) != errors.Is(want, kv.ErrDamaged) {
			t.Errorf("%v is explained as %v", cause, got)
		}
	}

	good := read(t, s, fileName)
	ok(t, s.Close())
	for _, size := range []int{0, 10, 4096, 8191, 9000} {
		ok(t, os.WriteFile(s.folder.path(fileName), good[:size], 0o600))
		if err := crash(t, s); !errors.Is(err, kv.ErrDamaged) {
			t.Errorf("a file cut to %d bytes gives %v", size, err)
		}
	}
}

func TestAFileTooLargeToMapIsNotDamaged(t *testing.T) {
	if maxMap > 1<<32 {
		t.Skip("no disk holds what this build can map")
	}
	s := fresh(t)
	ok(t, s.Close())
	ok(t, os.Truncate(s.folder.path(fileName), 2133<<20))
	if err := crash(t, s); err == nil || errors.Is(err, kv.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

func TestAFailureAfterTheMetaPageIsInDoubt(t *testing.T) {
	s := fresh(t)
	err := s.db.update(func(tx *bolt.Tx) error {
		tx.OnCommit(func() { panic("in place of a last flush that fails") })
		return nil
	})
	if !errors.Is(err, storage.ErrMaybeSaved) {
		t.Fatalf("got %v", err)
	}
	ok(t, s.Commit(put(large))) // The file is still this process's own.
}

// failFolds has bbolt refuse to grow, and leaves it nothing to reuse.
func failFolds(s *Store) { s.db.MaxSize = 1 }

func TestAFailedCommitIsInDoubtOnlyIfARestartMayFindIt(t *testing.T) {
	value := string(bytes.Repeat([]byte{'x'}, recordLimit/2))
	for name, c := range map[string]struct {
		fail  func(*Store)
		found bool
	}{
		"the flush fails": {func(s *Store) { s.folder.flush = func(*os.File) error { return syscall.EIO } }, true},
		"the write fails": {func(s *Store) {
			var err error
			s.tail.close()
			s.tail.file, err = os.Open(s.folder.path(tailName))
			ok(t, err)
		}, false},
	} {
		s, want := fresh(t), put("first")
		ok(t, s.Commit(want))
		c.fail(s)
		failFolds(s)
		if err := s.Commit(put(value)); err == nil || errors.Is(err, storage.ErrMaybeSaved) != c.found {
			t.Errorf("%s: %v", name, err)
		}
		if c.found {
			want = put(value)
		}
		model{}.with(want).check(t, restart(t, s))
	}
}
