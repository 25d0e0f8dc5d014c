package mailbox

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"keystead.example/keystead/internal/host/wholefile"
)

// diskStore is a Store on Pebble. Concurrent calls of Apply share one fsync.
type diskStore struct {
	db      *pebble.DB
	fs      *patientFS
	dir     string
	mark    watermark
	small   commits
	garbage atomic.Int64 // bytes deleted or erased, and perhaps not yet reclaimed

	// broken ends, with a cause, when the store is damaged or cannot write. It never recovers.
	broken context.Context
	stop   context.CancelCauseFunc
}

func newDiskStore(fs *patientFS, dir string) *diskStore {
	s := &diskStore{fs: fs, dir: dir, small: commits{turn: make(chan time.Time, 1)}}
	s.small.turn <- time.Time{}
	s.broken, s.stop = context.WithCancelCause(context.Background())
	fs.store.Store(s)
	return s
}

// openDiskStore makes dir if need be. Report is given the failures that the store survives.
func openDiskStore(fs *patientFS, dir string, cache int64, report func(error)) (*diskStore, error) {
	s := newDiskStore(fs, dir)
	err := s.starting(func() (err error) {
		if s.db, err = pebble.Open(dir, s.options(cache, report)); err != nil {
			return err
		}
		if err = s.mark.open(fs, dir, s.db); err != nil {
			return errors.Join(err, s.close())
		}
		return nil
	})
	// Pebble has no value for this error.
	if err != nil && strings.Contains(err.Error(), "unknown format major version") {
		err = fmt.Errorf("%w: %w", errFormat, err)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// starting runs a step of the start, which must fail and not hang, since nothing supervises the store yet.
// Pebble does not return for as long as it cannot write its log, or flush the one that it has replayed.
func (s *diskStore) starting(step func() error) (err error) {
	s.fs.patient.Store(false)
	done := make(chan error, 1)
	go func() {
		var err error
		defer func() { done <- err }()
		defer catch(&err)
		err = step()
	}()
	select {
	case err = <-done:
	case <-s.broken.Done():
		if cause := context.Cause(s.broken); !isDamage(cause) {
			return cause
		}
		select { // Damage found this early is healed like any other, once the step has returned.
		case err = <-done:
		case <-time.After(closeWithin):
			return fmt.Errorf("%w: %w", errLogWrite, context.Cause(s.broken))
		}
	}
	s.fs.patient.Store(err == nil)
	return err
}

// catch turns a panic of Pebble's into an error. It has those for some bad files and failed writes.
func catch(err *error) {
	switch p := recover().(type) {
	case nil:
	case error:
		*err = p
	default:
		*err = fmt.Errorf("%v", p)
	}
}

func (s *diskStore) close() (err error) {
	defer catch(&err)
	s.mark.close()
	return s.db.Close()
}

// halt ends the store's life after a write that Pebble cannot do without. It never returns, or
// a commit that failed would seem durable. The mailbox exits without waiting for its caller.
func (s *diskStore) halt(err error) {
	s.stop(fmt.Errorf("%w: %w", errLogWrite, err))
	select {}
}

// checked passes on the error of a read, and ends the store's life if that shows damage.
func (s *diskStore) checked(err error) error {
	if err != nil && isDamage(err) {
		s.stop(err)
	}
	return err
}

// backgroundFailed hears of a flush or compaction that failed, which Pebble retries at once
// and for ever. Only a shortage is worth waiting out, and patientFS has paused for that.
func (s *diskStore) backgroundFailed(err error, report func(error)) {
	if shortage(err) && s.fs.patient.Load() {
		if report(err); !wholefile.NoSpace(err) { // as when a table could not be opened for reading
			time.Sleep(fullDiskRetry)
		}
		return
	}
	s.stop(err)
	time.Sleep(fullDiskRetry)
}

func (s *diskStore) Get(key []byte) ([]byte, error) {
	value, closer, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, s.checked(err)
	}
	return bytes.Clone(value), closer.Close()
}

func (s *diskStore) Keys(from, to []byte, limit int) (keys [][]byte, err error) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return nil, s.checked(err)
	}
	for ok := it.First(); ok && len(keys) < limit; ok = it.Next() {
		keys = append(keys, bytes.Clone(it.Key()))
	}
	return keys, s.checked(it.Close())
}

// usage measures the store and its disk.
func (s *diskStore) usage() (usage, error) {
	p := &s.fs.pacer
	p.previous.Store(p.deposited.Swap(0))
	committed := s.fs.committed.Load()
	m := s.db.Metrics()
	p.sublevels.Store(int64(m.Levels[0].Sublevels))
	disk, err := s.fs.GetDiskUsage(s.dir)
	return usage{
		used:      int64(m.Table.Local.LiveSize + m.WAL.Size),
		free:      int64(disk.AvailBytes),
		size:      int64(disk.TotalBytes),
		committed: committed,
	}, s.checked(err) // as when the folder has been deleted
}

// reclaim gives the space of deleted parts and erased heads back now. Pebble
// otherwise does so as new writes push it to, and a full mailbox takes few of those.
//
// It goes a range at a time, since a compaction frees nothing until it has
// written everything, and a shutdown waits for it.
func (s *diskStore) reclaim(ctx context.Context) error {
	disk, diskErr := s.fs.GetDiskUsage(s.dir)
	levels, err := s.db.SSTables()
	if err := errors.Join(diskErr, err); err != nil {
		return err
	}
	bounds := cut(slices.Concat(levels...), []byte("p"), []byte("t"), min(disk.AvailBytes/4, maxReclaimStep))
	for i := 1; i < len(bounds) && ctx.Err() == nil; i++ {
		err = cmp.Or(err, s.db.Compact(ctx, bounds[i-1], bounds[i], false))
	}
	return err
}

// cut returns ascending keys, from first to last, with about step bytes of tables between each two.
func cut(tables []pebble.SSTableInfo, first, last []byte, step uint64) [][]byte {
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	bounds, size := [][]byte{first}, uint64(0)
	for i := range tables {
		key := tables[i].Smallest.UserKey
		if size >= step && bytes.Compare(bounds[len(bounds)-1], key) < 0 && bytes.Compare(key, last) < 0 {
			bounds, size = append(bounds, key), 0
		}
		size += tables[i].Size
	}
	return append(bounds, last)
}

type pebbleLog struct{ report, halt func(error) }

func (pebbleLog) Infof(string, ...any) {}

func (l pebbleLog) Errorf(format string, args ...any) { l.report(fmt.Errorf(format, args...)) }

// Fatalf follows a failed write or fsync of the log or manifest. It must not return.
func (l pebbleLog) Fatalf(format string, args ...any) {
	err := fmt.Errorf(format, args...)
	for _, arg := range args {
		if cause, ok := arg.(error); ok {
			err = cause
		}
	}
	l.halt(err)
}
