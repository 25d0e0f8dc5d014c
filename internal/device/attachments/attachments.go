// Package attachments moves the contents of files into and out of a device, a few chunks at a time.
package attachments

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/replica"
)

// chunkBatchSize is how many bytes of chunks share one write to disk.
const chunkBatchSize = 4 << 20

// Batch seals files and stores their chunks a few megabytes at a time.
type Batch struct {
	device *driver.Driver
	chunks [][]byte
	size   int
	stored []format.Hash
}

// Seal encrypts a file under a new key, and adds its chunks.
func (b *Batch) Seal(r io.Reader) (records.File, error) {
	return codec.Seal(r, rand.Reader, b.Add)
}

// Add takes a chunk that is sealed already.
func (b *Batch) Add(chunk []byte) error {
	if b.chunks, b.size = append(b.chunks, chunk), b.size+len(chunk); b.size < chunkBatchSize {
		return nil
	}
	return b.flush()
}

func (b *Batch) flush() error {
	chunks := b.chunks
	size := int64(b.size)
	if b.chunks, b.size = nil, 0; len(chunks) == 0 {
		return nil
	}
	return b.device.Do(func(c *core.Core) error {
		if err := b.device.Store().CanMap(size); err != nil {
			return err
		}
		for _, chunk := range chunks {
			b.stored = append(b.stored, c.Replica.Wanted.PutChunk(chunk))
		}
		return nil
	})
}

// Abandon takes back the chunks of a save that failed or was killed, and the disk space that they used.
func Abandon(d *driver.Driver, stored []format.Hash) {
	if len(stored) == 0 {
		return
	}
	shrink := func(*core.Core) error { return d.Store().Shrink() }
	err := d.View(shrink)
	// Erasing takes room too, in proportion. So a few chunks go first, to make it.
	few := min(len(stored), 2)
	for _, chunks := range [][]format.Hash{stored[:few], stored[few:]} {
		err = errors.Join(err,
			d.Do(func(c *core.Core) error { c.Replica.Wanted.Abandon(chunks); return nil }),
			d.View(func(*core.Core) error { return d.Store().Tidy() }),
			d.View(shrink))
	}
	if err != nil {
		d.Options().Logger.Warn("cannot free the space of an attachment that was not saved", "error", err)
	}
}

// Read writes an attachment's contents to w. The path and the name are for its error.
func Read(d *driver.Driver, path, name string, f records.File, w io.Writer) error {
	if err := f.Open(w, func(id format.Hash) ([]byte, error) { return chunk(d, id) }); err != nil {
		return fmt.Errorf("attachment %q of %q: %w", name, path, err)
	}
	return nil
}

// Store calls save once the files that seal stores are on disk. If either fails, they are erased.
func Store(d *driver.Driver, seal func(*Batch) error, save func() error) (err error) {
	batch := Batch{device: d}
	if err = seal(&batch); err == nil {
		err = batch.flush()
	}
	if err == nil {
		err = save()
	}
	if err != nil {
		Abandon(d, batch.stored)
	}
	return err
}

func chunk(d *driver.Driver, id format.Hash) (data []byte, err error) {
	err = d.View(func(c *core.Core) (err error) {
		if data, err = c.Replica.Readback.Chunk(id); errors.Is(err, replica.ErrNotFound) {
			return errs.Also(err, errs.ErrIncomplete)
		}
		return err
	})
	return data, err
}

// Holds reports whether all of a file has reached this device.
func Holds(d *driver.Driver, f records.File) (all bool) {
	err := d.View(func(c *core.Core) error {
		all = !slices.ContainsFunc(f.Chunks, func(h format.Hash) bool { return !c.Replica.Wanted.HoldsChunk(h) })
		return nil
	})
	return all && err == nil
}

// Refill seals a file's contents under its own key again, which gives the very chunks that the record names.
// Only those are stored, so the key never comes to cover other contents.
func Refill(d *driver.Driver, f records.File, data []byte) bool {
	_, err := codec.Seal(bytes.NewReader(data), bytes.NewReader(f.Key[:]), func(chunk []byte) error {
		return d.Do(func(c *core.Core) error { c.Replica.TakeChunks(chunk); return nil })
	})
	return err == nil && Holds(d, f)
}
