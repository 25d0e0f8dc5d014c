package keystead

import (
	"crypto/rand"
	"fmt"
	"io"

	"keystead.example/keystead/internal/records"
)

// chunkBatchSize is how many bytes of chunks share one write to disk.
const chunkBatchSize = 4 << 20

// chunkBatch seals files and stores their chunks a few megabytes at a time.
type chunkBatch struct {
	v      *Vault
	chunks [][]byte
	size   int
}

func (b *chunkBatch) seal(r io.Reader) (records.File, error) {
	return records.Seal(r, rand.Reader, func(chunk []byte) error {
		if b.chunks, b.size = append(b.chunks, chunk), b.size+len(chunk); b.size < chunkBatchSize {
			return nil
		}
		return b.flush()
	})
}

func (b *chunkBatch) flush() error {
	chunks := b.chunks
	if b.chunks, b.size = nil, 0; len(chunks) == 0 {
		return nil
	}
	return b.v.putChunks(chunks)
}

// Attach adds a file of up to 100 MiB to a record, in place of any with that name.
func (v *Vault) Attach(path, name string, r io.Reader) (Edit, error) {
	if err := v.read(func(s *records.State) error { return s.CanAttach(path, name) }); err != nil {
		return "", publicError(err)
	}
	batch := chunkBatch{v: v}
	f, err := batch.seal(r)
	if err == nil {
		err = batch.flush()
	}
	if err != nil {
		return "", err
	}
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return s.Attach(now, rand.Reader, path, name, f)
	})
}

// Detach removes an attachment.
func (v *Vault) Detach(path, name string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return s.Detach(now, rand.Reader, path, name)
	})
}

// ReadAttachment writes an attachment's contents to w. If they have not all arrived
// from another device yet, it stops part-way with ErrNotFound.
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
