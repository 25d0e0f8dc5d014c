package store

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/testrun"
)

// snapshot is the files of a folder, by name.
type snapshot map[string][]byte

func snap(t *testing.T, dir string) snapshot {
	t.Helper()
	entries, err := os.ReadDir(dir)
	ok(t, err)
	files := snapshot{}
	for _, e := range entries {
		files[e.Name()], err = os.ReadFile(filepath.Join(dir, e.Name()))
		ok(t, err)
	}
	return files
}

func (files snapshot) writeTo(t *testing.T, dir string) {
	t.Helper()
	ok(t, os.MkdirAll(dir, 0o700))
	for name, data := range files {
		ok(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
}

func (files snapshot) areIn(t *testing.T, dir string) bool {
	return maps.EqualFunc(files, snap(t, dir), bytes.Equal)
}

func openIn(t *testing.T, dir string) (*Store, error) {
	folder, err := Lock(dir, false)
	if err != nil {
		return nil, err
	}
	s, err := folder.Open()
	t.Cleanup(func() { _, _ = s.Close(), folder.Unlock() })
	return s, err
}

// restart opens the folder as a new process would.
func restart(t *testing.T, s *Store) *Store {
	t.Helper()
	ok(t, errors.Join(s.Close(), s.folder.Unlock()))
	next, err := openIn(t, s.folder.dir)
	ok(t, err)
	return next
}

// elsewhere returns a folder's files after another machine has made a commit in its own copy.
func elsewhere(t *testing.T, files snapshot, value string) snapshot {
	dir := t.TempDir()
	files.writeTo(t, dir)
	s, err := openIn(t, dir)
	ok(t, err)
	ok(t, s.Commit(put(value)))
	return snap(t, dir)
}

func skipOnWindows(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows does not let a file that is open be replaced")
	}
}

var large = strings.Repeat("large", recordLimit)

// meddlings are what a file-sync tool does to one file.
var meddlings = map[string]func(path string, data []byte) error{
	"renamed over": func(path string, data []byte) error {
		return errors.Join(os.WriteFile(path+".tmp", data, 0o600), os.Rename(path+".tmp", path))
	},
	"overwritten": func(path string, data []byte) error { return os.WriteFile(path, data, 0o600) },
	"half copied": func(path string, data []byte) error { return os.WriteFile(path, data[:len(data)/2], 0o600) },
	"emptied":     func(path string, _ []byte) error { return os.WriteFile(path, nil, 0o600) },
	"zeroed":      func(path string, data []byte) error { return os.WriteFile(path, make([]byte, len(data)), 0o600) },
	"removed":     func(path string, _ []byte) error { return os.RemoveAll(path) },
}

func TestACommitAfterMeddlingIsRefusedOrLasts(t *testing.T) {
	testrun.Long(t)
	skipOnWindows(t)
	random, refused := rand.New(rand.NewPCG(7, 8)), 0
	either := func() string { return []string{"small", large}[random.IntN(2)] }
	for _, how := range []string{"renamed over", "overwritten", "half copied", "emptied", "zeroed", "removed"} {
		for round := range 24 {
			s := fresh(t)
			ok(t, s.Commit(put("first")))
			older := snap(t, s.folder.dir)
			ok(t, s.Commit(put("second "+either())))
			if random.IntN(3) == 0 {
				ok(t, s.Trim())
			}
			same, name := snap(t, s.folder.dir), []string{fileName, tailName, lockName}[round%3]
			copies := []snapshot{same, older, elsewhere(t, older, "theirs "+either()), elsewhere(t, same, "theirs "+either())}
			ok(t, meddlings[how](s.folder.path(name), copies[round/3%4][name]))

			want := put("third " + either())
			switch err := s.Commit(want); {
			case err == nil:
				model{}.with(want).check(t, restart(t, s))
			case !errors.Is(err, storage.ErrReplaced):
				t.Fatalf("%s %s in round %d: %v", name, how, round, err)
			case errors.Is(err, storage.ErrMaybeSaved) && name != tailName: // A tail's exact copy shows only once it lacks a commit.
				t.Fatalf("%s %s in round %d is noticed only after the write", name, how, round)
			default:
				refused++
			}
		}
	}
	if refused < 72 {
		t.Errorf("only %d commits were refused", refused)
	}
}

func TestNothingIsWrittenToAnotherMachinesFiles(t *testing.T) {
	skipOnWindows(t)
	swaps := map[string]func(dir string, theirs snapshot){
		"in place": func(dir string, theirs snapshot) { theirs.writeTo(t, dir) },
		"folder": func(dir string, theirs snapshot) {
			ok(t, os.Rename(dir, filepath.Join(t.TempDir(), "old")))
			theirs.writeTo(t, dir)
		},
	}
	for how, swap := range swaps {
		for name, use := range map[string]func(*Store) error{
			"check": (*Store).Check, "tidy": (*Store).Tidy, "settle": (*Store).Settle, "scrub": (*Store).Scrub, "trim": (*Store).Trim,
			"commit": func(s *Store) error { return s.Commit(put(large)) },
			"shrink": func(s *Store) error { return errors.Join(s.Shrink(), s.Check()) },
		} {
			s := fresh(t)
			shared := snap(t, s.folder.dir)
			// The two make alike commits, so that only the generation tells their files apart.
			ok(t, s.Commit(put("ours  "+large)))
			theirs := elsewhere(t, elsewhere(t, shared, "theirs"+large), "theirs")
			swap(s.folder.dir, theirs)
			if err := use(s); !errors.Is(err, storage.ErrReplaced) {
				t.Errorf("%s, %s: %v", how, name, err)
			}
			if !theirs.areIn(t, s.folder.dir) {
				t.Errorf("%s, %s: their files have changed", how, name)
			}
		}
	}
}

func TestALostTailIsRescuedFromMemory(t *testing.T) {
	skipOnWindows(t)
	for how, meddle := range meddlings {
		s := fresh(t)
		ok(t, s.Commit(put("first")))
		older := read(t, s, tailName)
		ok(t, s.Commit(put("second")))
		ok(t, meddle(s.folder.path(tailName), older))
		if err := s.Check(); !errors.Is(err, storage.ErrReplaced) {
			t.Errorf("%s: %v", how, err)
		}
		model{}.with(put("second")).check(t, restart(t, s))
	}
}

func TestACommitIsInDoubtIfTheFilesGoMeanwhile(t *testing.T) {
	skipOnWindows(t)
	s := fresh(t)
	before := read(t, s, fileName)
	s.folder.flush = func(*os.File) error { return meddlings["renamed over"](s.folder.path(fileName), before) }
	if err := s.Commit(put("first")); !errors.Is(err, storage.ErrReplaced) || !errors.Is(err, storage.ErrMaybeSaved) {
		t.Fatalf("got %v", err)
	}
}

// bbolt panics on such a file with its locks held.
func TestReadingAnOverwrittenFileNeitherHangsNorCallsItDamaged(t *testing.T) {
	skipOnWindows(t)
	for _, how := range []string{"emptied", "zeroed", "half copied", "overwritten"} {
		s := fresh(t)
		older := read(t, s, fileName)
		ok(t, s.Commit(put(large)))
		ok(t, meddlings[how](s.folder.path(fileName), older))
		for range 2 {
			if _, err := s.Get(put("")[0].Table, []byte{0}); !errors.Is(err, storage.ErrReplaced) {
				t.Errorf("%s: %v", how, err)
			}
		}
		ok(t, s.Close())
	}
}

func TestTouchingTheFilesChangesNothing(t *testing.T) {
	s := fresh(t)
	ok(t, s.Commit(put("first")))
	before := snap(t, s.folder.dir)
	for name := range before {
		ok(t, os.Chmod(s.folder.path(name), 0o640))
	}
	snapshot{"vault.db.sync-conflict": bytes.Clone(before[fileName])}.writeTo(t, s.folder.dir)
	ok(t, s.Commit(put("second")))
}

func BenchmarkCheck(b *testing.B) {
	s := fresh(b)
	ok(b, s.Commit(put("first")))
	for b.Loop() {
		ok(b, s.Check())
	}
}
