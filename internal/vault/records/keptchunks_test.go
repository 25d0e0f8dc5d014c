package records

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

func TestEarlierAttachmentsCannotOutgrowACheckpoint(t *testing.T) {
	a, b := pair(t)
	const each = MaxFile / format.ChunkSize
	attach := func(d *device) (Draft, error) {
		f := File{Size: MaxFile, Chunks: make([]format.Hash, each)}
		for i := range f.Chunks {
			must(d.random.Read(f.Chunks[i][:]))
		}
		return d.Attach(d.now, d.random, "site", "dump", f)
	}
	b.save(attach(b)) // It has counted its chunks before the others come.
	meet(a, b)
	for range MaxKeptChunks/each - 1 {
		a.save(attach(a))
	}
	meet(a, b)
	for _, d := range []*device{a, b} {
		if _, err := attach(d); !errors.Is(err, ErrInvalid) {
			t.Fatalf("a vault with %d chunks takes more: %v", len(d.Attachments()), err)
		}
	}
	a.save(a.PurgeHistory(a.now, a.random, must(a.Get("site")).Version))
	a.save(attach(a))
}
