package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func read(t *testing.T, s *Store, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(s.folder.path(name))
	ok(t, err)
	return data
}

// killed has commit change a file, and reopens the store as if its process had been killed
// before the flush. It returns what the disk holds of that file, which later flushes update.
func killed(t *testing.T, s *Store, name string, commit func()) *[]byte {
	durable := read(t, s, name)
	commit()
	s.folder.flush = func(file *os.File) error {
		if filepath.Base(file.Name()) == name {
			durable = read(t, s, name)
		}
		return nil
	}
	ok(t, crash(t, s))
	return &durable
}

// cut reopens the store with what a power cut has left of a file.
func cut(t *testing.T, s *Store, name string, left []byte) {
	t.Helper()
	ok(t, s.Close())
	ok(t, os.WriteFile(s.folder.path(name), left, 0o600))
	ok(t, crash(t, s))
}

// A kill between a fold's last write and its flush leaves a generation that a power cut takes back.
func TestAPowerCutAfterAKilledFoldLosesNothing(t *testing.T) {
	for name, next := range map[string]func(*Store) model{
		"commit":  func(s *Store) model { ok(t, s.Commit(put("second"))); return model{}.with(put("second")) },
		"prepare": func(s *Store) model { s.Prepare(); ok(t, s.Commit(put("second"))); return model{}.with(put("second")) },
		"settle":  func(s *Store) model { ok(t, s.Settle()); return model{}.with(put("first")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := fresh(t)
			path := s.folder.path(fileName)
			ok(t, s.Commit(put("first")))
			durable, err := os.ReadFile(path)
			ok(t, err)
			ok(t, s.Tidy())
			s.folder.flush = func(file *os.File) (err error) {
				if file.Name() == path {
					durable, err = os.ReadFile(path)
				}
				return err
			}
			ok(t, crash(t, s))
			want := next(s)
			ok(t, s.Close())
			ok(t, os.WriteFile(path, durable, 0o600))
			ok(t, crash(t, s))
			want.check(t, s)
		})
	}
}

func TestWhatIsShownAfterAKillOutlastsAPowerCut(t *testing.T) {
	for name, value := range map[string]string{tailName: "small", fileName: strings.Repeat("large", recordLimit)} {
		t.Run(name, func(t *testing.T) {
			s, want := fresh(t), model{}.with(put(value))
			ok(t, s.Commit(put("first")))
			durable := killed(t, s, name, func() { ok(t, s.Commit(put(value))) })
			want.check(t, s)
			cut(t, s, name, *durable)
			want.check(t, s)
		})
	}
}

// If two records shared a flush, the disk could keep the second alone, which looks like damage.
func TestAPowerCutInTheCommitAfterAKillIsNoDamage(t *testing.T) {
	s := fresh(t)
	ok(t, s.Commit(put("first")))
	left := make([]byte, 3*tailBlock)
	copy(left, *killed(t, s, tailName, func() { ok(t, s.Commit(put("second"))) }))
	ok(t, s.Commit(put("third")))
	copy(left[2*tailBlock:], read(t, s, tailName)[2*tailBlock:])
	cut(t, s, tailName, left)
	model{}.with(put("third")).check(t, s)
}

// The pages that a killed commit freed are in use for as long as its meta page is not on disk.
func TestFreedPagesAreSafeToUseAfterAKill(t *testing.T) {
	large := func(c string) string { return strings.Repeat(c, 2*recordLimit) }
	for name, use := range map[string]func(*Store) error{
		"shrink": (*Store).Shrink,
		"commit": func(s *Store) error { return s.Commit(put(large("c"))) },
	} {
		t.Run(name, func(t *testing.T) {
			s := fresh(t)
			ok(t, s.Commit(put(large("a"))))
			metaPages := (*killed(t, s, fileName, func() { ok(t, s.Commit(put(large("b")))) }))[:2*os.Getpagesize()]
			ok(t, use(s))
			left := read(t, s, fileName)
			copy(left, metaPages)
			cut(t, s, fileName, left)
			model{}.with(put(large("b"))).check(t, s)
		})
	}
}

func TestACommitAfterAKilledScrubOutlastsAPowerCut(t *testing.T) {
	s, want := fresh(t), put(strings.Repeat("large", recordLimit))
	ok(t, s.Settle())
	before, named := read(t, s, fileName), false
	s.folder.flushDir = func(string) error { return syscall.EIO }
	if err := s.Scrub(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("got %v", err)
	}
	s.folder.flushDir = func(dir string) error { named = named || dir == s.folder.dir; return nil }
	ok(t, crash(t, s))
	ok(t, s.Commit(want))
	if !named {
		cut(t, s, fileName, before)
	}
	model{}.with(want).check(t, s)
}

// Linux drops the pages of a failed flush from its list of work, but goes on showing them.
func TestTheTailIsNotTrustedAfterAFailedFlush(t *testing.T) {
	s := fresh(t)
	ok(t, s.Commit(put("first")))
	ok(t, s.Tidy())
	s.folder.flush = func(*os.File) error { return syscall.EIO }
	ok(t, crash(t, s))
	model{}.with(put("first")).check(t, s)

	s.folder.flush = syncData
	s.tail.generation = []byte("an earlier one") // as after a fold that failed at its last step
	ok(t, s.Trim())
	before := read(t, s, tailName)
	ok(t, s.Commit(put("second")))
	if !bytes.Equal(before, read(t, s, tailName)) {
		t.Error("records were overwritten that the disk may still need")
	}
	ok(t, crash(t, s))
	model{}.with(put("second")).check(t, s)
}

func TestEveryNewFolderIsFlushedBeforeTheVaultAppears(t *testing.T) {
	root := t.TempDir()
	folder, err := Lock(filepath.Join(root, "a", "b", "c")+string(filepath.Separator), true)
	ok(t, err)
	defer func() { ok(t, folder.Unlock()) }()
	var flushed []string
	folder.flushDir = func(dir string) error {
		if !folder.HasVault() {
			flushed = append(flushed, dir)
		}
		return nil
	}
	s, err := folder.Stage()
	ok(t, err)
	defer s.Close()
	ok(t, s.Install())
	if want := []string{filepath.Join(root, "a", "b"), filepath.Join(root, "a"), root}; !slices.Equal(flushed, want) {
		t.Errorf("flushed %q, want %q", flushed, want)
	}
}

func TestOpenFinishesAnErasure(t *testing.T) {
	s, erased := fresh(t), strings.Repeat("erased value", 2000)
	ok(t, s.Commit(put(erased)))
	ok(t, s.Tidy())
	s.Erasing()
	ok(t, s.Commit(put("kept")))
	ok(t, crash(t, s))
	if bytes.Contains(read(t, s, fileName), []byte("erased value")) {
		t.Error("the file still holds it")
	}
	model{}.with(put("kept")).check(t, s)
	if s.unscrubbed {
		t.Error("every Open would rewrite the file")
	}
}

func TestOpenClearsAwayUnfinishedCopies(t *testing.T) {
	s, names := fresh(t), []string{stagedName, partialName}
	for _, name := range names {
		ok(t, os.WriteFile(s.folder.path(name), []byte("part of a vault"), 0o600))
	}
	ok(t, crash(t, s))
	for _, name := range names {
		if _, err := os.Stat(s.folder.path(name)); err == nil {
			t.Errorf("%s is still there", name)
		}
	}
}

func BenchmarkOpen(b *testing.B) {
	s := fresh(b)
	ok(b, s.Settle())
	for b.Loop() {
		ok(b, crash(b, s))
	}
}
