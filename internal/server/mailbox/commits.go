package mailbox

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// Writes of up to smallWrite bytes share a commit. Pebble would share only the fsync, and still wake its log's writer for each.
	smallWrite = 16 << 10
	// The next commit begins gapPerWriter later for each further writer that the last had, up to longestGap.
	// An fsync costs the processor more than a check-in does. A writer that is alone never waits. See journal/a-mailbox-in-batches.md.
	gapPerWriter, longestGap = 2 * time.Millisecond, 8 * time.Millisecond
	// While the port's reader is behind those of several writers are strainedGap apart. Go leaves a processor with a thread that is in a short system call,
	// so the reader of a small machine stands still for most of each fsync. See journal/more-from-each-core.md.
	strainedGap = 32 * time.Millisecond
	// writeOverhead is the most that Pebble's log adds to a write.
	writeOverhead = 24
)

// commits gathers the small writes of many boxes.
type commits struct {
	groups[struct{}, *writer]
	turn chan time.Time // holds when the next may begin, unless one is under way
	// strained says that the reader has been behind since the last began.
	strained atomic.Bool
}

// writer is one call of Apply.
type writer struct {
	writes []Write
	err    error
}

func (s *diskStore) Apply(writes []Write) error {
	if s.fs.readOnly.Load() {
		return syscall.ENOSPC
	}
	var size, freed int64
	for _, w := range writes {
		size, freed = size+int64(len(w.Key)+len(w.Value)+len(w.Tail)+writeOverhead), freed+int64(w.Frees)
	}
	s.fs.pacer.deposited.Add(size)
	s.fs.begun.Add(size)
	own := []*writer{{writes: writes}}
	if size > smallWrite {
		s.commit(own)
	} else {
		s.small.join(struct{}{}, own, s.commitInTurn)
	}
	// A compaction or a measuring that began before the commit would miss it, and yet take it for dealt with.
	s.garbage.Add(freed)
	s.fs.committed.Add(size)
	return own[0].err
}

func (s *diskStore) commitInTurn(take func() []*writer) {
	time.Sleep(time.Until(<-s.small.turn))
	began, writers := time.Now(), take()
	s.commit(writers)
	gap := min(time.Duration(len(writers)-1)*gapPerWriter, longestGap)
	if s.small.strained.Swap(false) && len(writers) > 1 {
		gap = strainedGap
	}
	s.small.turn <- began.Add(gap)
}

// commit makes all the writes durable, or else ends the store's life.
func (s *diskStore) commit(writers []*writer) {
	if err := s.writeBatch(writers); err != nil {
		err = fmt.Errorf("%w: %w", errLogWrite, err)
		s.stop(err)
		for _, w := range writers {
			w.err = err
		}
	}
}

func (s *diskStore) writeBatch(writers []*writer) (err error) {
	s.fs.commits.start()
	defer s.fs.commits.finish()
	batch := s.db.NewBatch()
	defer func() { err = errors.Join(err, batch.Close()) }()
	defer catch(&err)
	for _, one := range writers {
		for _, w := range one.writes {
			if err := addTo(batch, w); err != nil {
				return err
			}
		}
	}
	if err = batch.Commit(pebble.Sync); err == nil {
		s.mark.raise(batch)
	}
	return err
}

func addTo(batch *pebble.Batch, w Write) error {
	if w.Value == nil {
		return batch.DeleteSized(w.Key, uint32(w.Frees), nil)
	}
	op := batch.SetDeferred(len(w.Key), len(w.Value)+len(w.Tail))
	copy(op.Key, w.Key)
	copy(op.Value[copy(op.Value, w.Value):], w.Tail)
	return op.Finish()
}
