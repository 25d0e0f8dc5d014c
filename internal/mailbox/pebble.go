package mailbox

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// diskStore is a Store on Pebble. Concurrent calls of Apply share one fsync.
type diskStore struct {
	db      *pebble.DB
	fs      *patientFS
	dir     string
	garbage atomic.Int64 // bytes deleted or erased, and perhaps not yet reclaimed
	damaged damagedKeys
}

func openDiskStore(fs vfs.FS, dir string, cache int64, report func(error)) (*diskStore, error) {
	s := &diskStore{fs: &patientFS{FS: fs}, dir: dir}
	o := s.options(cache, report)
	db, err := pebble.Open(dir, o)      // makes dir, and syncs its parents
	if errors.Is(err, syscall.EAGAIN) { // from its lock
		err = errors.New("another mailbox is using it")
	}
	if err != nil {
		return nil, fmt.Errorf("open the mailbox store in %s: %w", dir, err)
	}
	s.db = db
	s.fs.patient.Store(true)
	return s, nil
}

func (s *diskStore) Get(key []byte) ([]byte, error) {
	if s.damaged.has(key) {
		return nil, errDamaged
	}
	value, closer, err := s.db.Get(key)
	if pebble.IsCorruptionError(err) {
		s.damaged.add(key)
	}
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}

func (s *diskStore) Apply(writes []Write) (err error) {
	batch := s.db.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	for _, w := range writes {
		s.garbage.Add(int64(w.Frees))
		if w.Value != nil {
			op := batch.SetDeferred(len(w.Key), len(w.Value)+len(w.Tail))
			copy(op.Key, w.Key)
			copy(op.Value[copy(op.Value, w.Value):], w.Tail)
			err = op.Finish()
		} else {
			err = batch.DeleteSized(w.Key, uint32(w.Frees), nil)
		}
		if err != nil {
			return err
		}
	}
	s.fs.pacer.deposited.Add(int64(batch.Len()))
	defer s.damaged.replaced(writes)
	return batch.Commit(pebble.Sync)
}

func (s *diskStore) Keys(from, to []byte, limit int) (keys [][]byte, err error) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return nil, err
	}
	for ok := it.First(); ok && len(keys) < limit; ok = it.Next() {
		keys = append(keys, bytes.Clone(it.Key()))
	}
	return keys, it.Close()
}

// usage measures the store and its disk.
func (s *diskStore) usage() (usage, error) {
	p := &s.fs.pacer
	p.previous.Store(p.deposited.Swap(0))
	m := s.db.Metrics()
	p.sublevels.Store(int64(m.Levels[0].Sublevels))
	disk, err := s.fs.GetDiskUsage(s.dir)
	return usage{
		used: int64(m.Table.Local.LiveSize + m.WAL.Size),
		free: int64(disk.AvailBytes),
		size: int64(disk.TotalBytes),
	}, err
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
		// A damaged block fails only its own range.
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

type pebbleLog func(error)

func (pebbleLog) Infof(string, ...any) {}

func (l pebbleLog) Errorf(format string, args ...any) {
	l(fmt.Errorf(format, args...))
}

// Fatalf follows a failed fsync, after which the disk's contents are unknown.
// The next start reads what is really there, under a new incarnation.
func (pebbleLog) Fatalf(format string, args ...any) {
	panic("mailbox store: " + fmt.Sprintf(format, args...))
}
