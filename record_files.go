package keystead

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
)

// chunkBatchSize is how many bytes of chunks share one write to disk.
const chunkBatchSize = 4 << 20

// chunkBatch seals files and stores their chunks a few megabytes at a time.
type chunkBatch struct {
	v      *Vault
	chunks [][]byte
	size   int
	stored []format.Hash
}

func (b *chunkBatch) seal(r io.Reader) (records.File, error) {
	return codec.Seal(r, rand.Reader, b.add)
}

func (b *chunkBatch) add(chunk []byte) error {
	if b.chunks, b.size = append(b.chunks, chunk), b.size+len(chunk); b.size < chunkBatchSize {
		return nil
	}
	return b.flush()
}

func (b *chunkBatch) flush() error {
	chunks := b.chunks
	size := int64(b.size)
	if b.chunks, b.size = nil, 0; len(chunks) == 0 {
		return nil
	}
	return b.v.do(func(c *core.Core) error {
		if err := b.v.store.CanMap(size); err != nil {
			return err
		}
		for _, chunk := range chunks {
			b.stored = append(b.stored, c.Replica.Stock.PutChunk(chunk))
		}
		return nil
	})
}

// abandon takes back the chunks of a save that failed or was killed, and the disk space that they used.
func (v *Vault) abandon(stored []format.Hash) {
	if len(stored) == 0 {
		return
	}
	shrink := func(*core.Core) error { return v.store.Shrink() }
	err := v.view(shrink)
	// Erasing takes room too, in proportion. So a few chunks go first, to make it.
	few := min(len(stored), 2)
	for _, chunks := range [][]format.Hash{stored[:few], stored[few:]} {
		err = errors.Join(err,
			v.do(func(c *core.Core) error { c.Replica.Stock.Abandon(chunks); return nil }),
			v.view(func(*core.Core) error { return v.store.Tidy() }),
			v.view(shrink))
	}
	if err != nil {
		v.options.Logger.Warn("cannot free the space of an attachment that was not saved", "error", err)
	}
}

// withFiles saves what draft makes of the files that seal stores. If it fails, they are erased.
func (v *Vault) withFiles(seal func(*chunkBatch) error, draft func(*records.State, int64) (records.Draft, error)) (edit Edit, err error) {
	batch := chunkBatch{v: v}
	if err = seal(&batch); err == nil {
		err = batch.flush()
	}
	if err == nil {
		edit, err = v.draft(draft)
	}
	if err != nil {
		v.abandon(batch.stored)
	}
	return edit, err
}

// Attach adds a file of up to 100 MiB to a record, in place of any with that name.
func (v *Vault) Attach(path, name string, r io.Reader) (Edit, error) {
	return v.attach(func(*records.State) (string, error) { return path, nil }, name, r)
}

// AttachVersion is Attach for an app that asks first. See MoveVersion.
func (v *Vault) AttachVersion(version, name string, r io.Reader) (Edit, error) {
	return v.attach(func(s *records.State) (string, error) { return s.PathOf(version) }, name, r)
}

// attach looks for the record again once the file has been read, since edits arrive meanwhile.
func (v *Vault) attach(find func(*records.State) (path string, err error), name string, r io.Reader) (Edit, error) {
	err := v.read(func(s *records.State) error {
		path, err := find(s)
		if err != nil {
			return err
		}
		return edit.CanAttach(s, path, name)
	})
	if err != nil {
		return "", publicError(err)
	}
	var f records.File
	return v.withFiles(func(b *chunkBatch) (err error) {
		f, err = b.seal(r)
		return err
	}, func(s *records.State, now int64) (records.Draft, error) {
		path, err := find(s)
		if err != nil {
			return records.Draft{}, err
		}
		return edit.Attach(s, now, rand.Reader, path, name, f)
	})
}

// Detach removes an attachment.
func (v *Vault) Detach(path, name string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Detach(s, now, rand.Reader, path, name)
	})
}

// DetachVersion is Detach for an app that asks first. See MoveVersion.
func (v *Vault) DetachVersion(version, name string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		path, err := s.PathOf(version)
		if err != nil {
			return records.Draft{}, err
		}
		return edit.Detach(s, now, rand.Reader, path, name)
	})
}

// ReadAttachment writes an attachment's contents to w. If they have not all arrived
// from another device yet, it stops part-way with ErrIncomplete.
func (v *Vault) ReadAttachment(path, name string, w io.Writer) error {
	f, err := query(v, func(s *records.State) (records.File, error) { return s.File(path, name) })
	if err != nil {
		return err
	}
	return v.openFile(path, name, f, w)
}

func (v *Vault) openFile(path, name string, f records.File, w io.Writer) error {
	if err := f.Open(w, v.chunk); err != nil {
		return fmt.Errorf("attachment %q of %q: %w", name, path, err)
	}
	return nil
}
