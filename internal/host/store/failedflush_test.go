package store

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/vault/kv"
)

// dropped models a file whose flush has failed. The disk keeps what it had, and a flush mends that only after
// another write, which shows in the file's time. It returns what the disk holds.
func dropped(t *testing.T, s *Store, name string, durable []byte) *[]byte {
	then := time.Unix(1e9, 0)
	ok(t, os.Chtimes(s.folder.path(name), then, then))
	s.folder.flush = func(file *os.File) error {
		info, err := file.Stat()
		if err == nil && filepath.Base(file.Name()) == name && !info.ModTime().Equal(then) {
			durable = read(t, s, name)
		}
		return err
	}
	return &durable
}

func TestARecordWhoseFlushFailedIsDurableOnceTheNextProcessShowsIt(t *testing.T) {
	s, want := fresh(t), model{}.with(put("doubtful"))
	ok(t, s.Commit(put("first")))
	before := read(t, s, tailName)
	s.folder.flush = func(*os.File) error { return syscall.EIO }
	if s.Commit(put("doubtful")) == nil || s.Settle() == nil {
		t.Fatal("a write succeeded with no flush")
	}
	durable := dropped(t, s, tailName, before)
	ok(t, crash(t, s))
	want.check(t, s)
	cut(t, s, tailName, *durable)
	want.check(t, s)
}

// The process is killed as its flush fails, so it cannot write the pages again itself.
func TestAMetaPageWhoseFlushFailedIsDurableOnceTheNextProcessShowsIt(t *testing.T) {
	s, large := fresh(t), put(strings.Repeat("large", recordLimit))
	ok(t, s.Settle())
	before := read(t, s, fileName)
	ok(t, s.Commit(large))
	durable := dropped(t, s, fileName, before)
	ok(t, crash(t, s))
	cut(t, s, fileName, *durable)
	model{}.with(large).check(t, s)
}

func TestAnEarlierStoreIsMadeDurableBeforeItIsAmended(t *testing.T) {
	s, now := fresh(t), time.Now()
	ok(t, s.SetAside(now))
	ok(t, s.folder.discard(fileName))
	name := storage.KeptName(now, storage.EarlierSuffix)
	before := string(read(t, s, name))
	s.folder.flush = func(*os.File) error { return syscall.EIO }
	err := s.folder.AmendEarlier(name, func(kv.Disk) ([]kv.Write, error) { return put("amended"), nil })
	if err == nil || string(read(t, s, name)) != before {
		t.Errorf("pages were reused that the disk may still need; the error is %v", err)
	}
}

func TestOpeningAStoreThatWasClosedWritesNothing(t *testing.T) {
	s := fresh(t)
	ok(t, s.Settle())
	written := dropped(t, s, fileName, nil)
	if ok(t, crash(t, s)); *written != nil {
		t.Error("every read would look like a change to a backup program")
	}
}
