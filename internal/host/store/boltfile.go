package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/vault/kv"
)

const (
	// lockWait outlasts the memory map of a process that was just killed, which keeps
	// the file locked for a moment after the folder's own lock is free.
	lockWait = 2 * time.Second
	// A bbolt file starts with two meta pages, which name the root of its tree. These say
	// where the contents of one lie, after the page's own header.
	metaAt, metaSize = 16, 64
)

var errUnreadable = fmt.Errorf("%w: a page cannot be read", kv.ErrDamaged)

// boltFile is an open bbolt file. It tells damage from other failures, and notices when
// another program has written to it. Only calls of view may overlap.
type boltFile struct {
	*bolt.DB
	file *os.File
	// info and stamp describe the file as this process last left it.
	info  fs.FileInfo
	stamp stamp
	// opened is the tally of what the file held when it was opened.
	opened tally

	turn sync.Mutex
	// wedged says that bbolt has panicked with its locks held, so any call of it would hang.
	wedged bool
}

// stamp tells one state of the vault's file from any other, in any copy of it.
type stamp struct {
	transaction int
	generation  string
	tally       tally
	tallied     bool
}

// tally returns that of what the file holds.
func (b *boltFile) tally() tally {
	if b.stamp.tallied {
		return b.stamp.tally
	}
	return b.opened
}

func stampOf(tx *bolt.Tx) stamp {
	s := stamp{transaction: tx.ID()}
	if versions := tx.Bucket(versionKey); versions != nil {
		generation := versions.Get(generationKey)
		s.generation = string(generation)
		s.tally, s.tallied = readTally(versions.Get(tallyKey), generation)
	}
	return s
}

// guard turns bbolt's panics, and faults in its memory map, into ErrDamaged.
func guard(f func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if r := recover(); r != nil {
			err = errUnreadable
		}
	}()
	return f()
}

// openBolt opens a file with the flags of [os.OpenFile]. One that is not new is audited first.
func openBolt(f *Folder, name string, flag int, noSync bool) (*boltFile, error) {
	path := f.path(name)
	file, err := os.OpenFile(path, flag, 0o600)
	if err != nil {
		return nil, err
	}
	b := &boltFile{file: file}
	if b.info, err = file.Stat(); err == nil && flag&os.O_CREATE == 0 {
		if err = b.screen(); err == nil {
			err = b.audit(flag != os.O_RDONLY)
		}
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	err = guard(func() (err error) {
		b.DB, err = bolt.Open(path, 0o600, &bolt.Options{
			Timeout: lockWait, ReadOnly: flag == os.O_RDONLY, NoSync: noSync, NoGrowSync: noSync, NoStatistics: true,
			OpenFile: func(string, int, os.FileMode) (*os.File, error) { return file, nil },
		})
		return err
	})
	if errors.Is(err, errUnreadable) {
		release(file)
		return nil, err
	} else if err != nil {
		return nil, b.explain(err)
	}
	b.AllocSize = 1 << 20
	if b.stamp, err = b.readStamp(); err != nil {
		return nil, errors.Join(err, b.close())
	}
	return b, nil
}

// screen refuses the files about which bbolt would mislead. It starts afresh in an empty one,
// and calls one invalid if it is too large to map or if reading it fails.
func (b *boltFile) screen() error {
	switch size := b.info.Size(); {
	case size == 0:
		return fmt.Errorf("%w: %s is empty", kv.ErrDamaged, b.info.Name())
	case size > maxMap:
		return fmt.Errorf("%s has %d MiB, more than a 32-bit program can open: use a 64-bit one", b.info.Name(), size>>20)
	}
	if _, err := b.file.ReadAt(make([]byte, metaAt+metaSize), 0); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// audit refuses a damaged file before bbolt can act on it.
func (b *boltFile) audit(forWriting bool) error {
	found, err := audit(b.file, nil)
	if b.opened = found.tally; err == nil && found.badFreeList && forWriting {
		return abandonFreeList(b.file, found.meta)
	}
	return err
}

// explain says why bbolt could not open the file. Only what the file holds can make it damaged.
func (b *boltFile) explain(err error) error {
	switch {
	case errors.Is(err, bolterrors.ErrTimeout):
		return storage.ErrInUse
	case errors.Is(err, bolterrors.ErrInvalid), errors.Is(err, bolterrors.ErrChecksum), errors.Is(err, bolterrors.ErrVersionMismatch):
		return fmt.Errorf("%w: %w", kv.ErrDamaged, err)
	case b.info.Size() > 0 && b.info.Size() < 2*int64(os.Getpagesize()):
		return fmt.Errorf("%w: %s is cut short", kv.ErrDamaged, b.info.Name())
	}
	return fmt.Errorf("open %s: %w", filepath.Base(b.file.Name()), explainLock(err))
}

func (b *boltFile) close() error {
	if b.wedged {
		release(b.file)
		return nil
	}
	return b.Close()
}

func (b *boltFile) begin() (*bolt.Tx, error) {
	b.turn.Lock()
	defer b.turn.Unlock()
	if b.wedged {
		return nil, errUnreadable
	}
	b.wedged = true // It stays so if Begin panics, as it does once the file has been emptied.
	tx, err := b.Begin(false)
	b.wedged = false
	return tx, err
}

func (b *boltFile) end(tx *bolt.Tx) {
	b.turn.Lock()
	defer b.turn.Unlock()
	if !b.wedged {
		_ = tx.Rollback() // It has written nothing.
	}
}

// peek reads whatever the file now holds.
func (b *boltFile) peek(f func(*bolt.Tx) error) error {
	return guard(func() error {
		tx, err := b.begin()
		if err != nil {
			return err
		}
		defer b.end(tx)
		return f(tx)
	})
}

func (b *boltFile) readStamp() (s stamp, err error) {
	err = b.peek(func(tx *bolt.Tx) error { s = stampOf(tx); return nil })
	return s, err
}

// view reads the file, if it is as this process left it.
func (b *boltFile) view(f func(*bolt.Tx) error) error {
	stamped := false
	err := b.peek(func(tx *bolt.Tx) error {
		if stamped = stampOf(tx) == b.stamp; !stamped {
			return errUnreadable
		}
		return f(tx)
	})
	if errors.Is(err, kv.ErrDamaged) && (!stamped || b.shrunk()) {
		return replaced(b.file.Name(), "overwritten")
	}
	return err
}

// shrunk catches a copy over the file that has written the first pages and not yet the last.
func (b *boltFile) shrunk() bool {
	now, err := b.file.Stat()
	return err == nil && now.Size() < b.info.Size()
}

// inPlace returns ErrReplaced unless the file still has its name, and what this process left in it.
func (b *boltFile) inPlace() error {
	if err := stillNamed(b.file.Name(), b.info); err != nil {
		return err
	}
	return b.view(func(*bolt.Tx) error { return nil })
}

// update commits a transaction. If it fails and may show all the same, the error is ErrMaybeSaved.
func (b *boltFile) update(f func(*bolt.Tx) error) error {
	var begun *bolt.Tx
	var next *stamp
	err := guard(func() error {
		return b.Update(func(tx *bolt.Tx) error {
			begun = tx
			if err := f(tx); err != nil {
				return err
			}
			next = new(stampOf(tx))
			return nil
		})
	})
	if errors.Is(err, errUnreadable) && (begun == nil || begun.DB() != nil) {
		b.wedged = true // The transaction has not ended.
	}
	switch {
	case next == nil:
		return err
	case err != nil:
		return b.judgeFailure(*next, err)
	}
	b.stamp = *next
	b.mirrorMeta()
	if info, err := b.file.Stat(); err == nil && info.Size() > b.info.Size() {
		b.info = info
	}
	return nil
}

// judgeFailure looks at how far a commit got. bbolt writes the meta page and then flushes it,
// and a page whose flush has failed can still be read, and may still reach the disk.
func (b *boltFile) judgeFailure(tried stamp, cause error) error {
	switch shown, err := b.readStamp(); {
	case errors.Is(err, bolterrors.ErrInvalidMapping): // It failed to map more, which comes before any write.
		return cause
	case shown == b.stamp:
		return cause
	case shown == tried:
		b.stamp = tried
	}
	_ = b.rewriteMetas() // for the next process to flush, if this one writes no more
	return storage.MaybeSaved(cause)
}

// rewriteMetas puts the meta pages back on the system's list of work. Linux drops them from it when their flush
// fails, but goes on showing them, and a second flush then succeeds without writing them.
func (b *boltFile) rewriteMetas() error {
	m, err := latestMeta(b.file)
	if err != nil {
		return err
	}
	pages := make([]byte, 2*m.PageSize)
	if _, err = b.file.ReadAt(pages, 0); err == nil {
		_, err = b.file.WriteAt(pages, 0)
	}
	return err
}

// mirrorMeta copies the latest meta page over the other. bbolt writes the two in turn, and if the
// latest is damaged it silently takes the other, which would undo a commit. The latest is durable
// by now, so the copy needs no flush, and nothing is lost if it fails.
func (b *boltFile) mirrorMeta() {
	pageSize, latest := int64(b.Info().PageSize), int64(b.stamp.transaction%2)
	var meta [metaSize]byte
	if _, err := b.file.ReadAt(meta[:], latest*pageSize+metaAt); err == nil {
		_, _ = b.file.WriteAt(meta[:], (1-latest)*pageSize+metaAt)
	}
}
