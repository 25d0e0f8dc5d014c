package mailbox

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// watermarkFile is among the store's own, so that it is deleted, copied and set aside with them.
const watermarkFile = "WATERMARK"

// watermark records how far the commits have come. Pebble takes damage in its last log for a write that a crash
// has torn, and silently drops all from there on, though the mailbox has signed for it.
//
// It is written after a commit is durable, and never flushed. So it can be behind or missing, which only notices less, but never ahead.
type watermark struct {
	mu   sync.Mutex
	file vfs.File // nil if it cannot be written
	next uint64   // the sequence number after the latest commit
}

// open fails if db lacks a commit that the file in dir records.
func (w *watermark) open(fs *patientFS, dir string, db *pebble.DB) error {
	name := fs.PathJoin(dir, watermarkFile)
	if f, err := fs.Open(name); err == nil {
		data, _ := io.ReadAll(io.LimitReader(f, int64(len(encodeWatermark(0)))))
		w.next, _ = decodeWatermark(data), f.Close()
	}
	snapshot := db.NewSnapshot() // Nothing else shows the sequence number.
	reached := uint64(db.Metrics().Snapshots.EarliestSeqNum)
	if err := snapshot.Close(); err != nil || reached < w.next {
		return errors.Join(err, fmt.Errorf("its log ends at write %d, and had reached %d", reached, w.next))
	}
	if fs.readOnly.Load() {
		return nil
	}
	if f, err := fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified); err == nil {
		w.file = f
	}
	return nil
}

// raise follows a commit.
func (w *watermark) raise(batch *pebble.Batch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if next := uint64(batch.SeqNum()) + uint64(batch.Count()); w.file != nil && next > w.next {
		w.next = next
		_, _ = w.file.WriteAt(encodeWatermark(next), 0)
	}
}

func (w *watermark) close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.file != nil {
		_, w.file = w.file.Close(), nil
	}
}

// encodeWatermark adds the number's complement, so that damage to the file cannot cost a sound store.
func encodeWatermark(next uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, next), ^next)
}

// decodeWatermark returns 0 for one that is damaged.
func decodeWatermark(data []byte) uint64 {
	if len(data) < 8 || !bytes.Equal(data, encodeWatermark(binary.BigEndian.Uint64(data))) {
		return 0
	}
	return binary.BigEndian.Uint64(data)
}
