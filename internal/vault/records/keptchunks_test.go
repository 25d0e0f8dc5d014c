package records_test

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestEarlierAttachmentsCannotOutgrowACheckpoint(t *testing.T) {
	a, b := recordstest.Pair(t)
	const each = records.MaxFile / format.ChunkSize
	attach := func(d *recordstest.Device) (records.Draft, error) {
		f := records.File{Size: records.MaxFile, Chunks: make([]format.Hash, each)}
		for i := range f.Chunks {
			recordstest.Must(d.Random.Read(f.Chunks[i][:]))
		}
		return edit.Attach(d.State, d.Now, d.Random, "site", "dump", f)
	}
	b.Save(attach(b)) // It has counted its chunks before the others come.
	recordstest.Meet(a, b)
	for range records.MaxKeptChunks/each - 1 {
		a.Save(attach(a))
	}
	recordstest.Meet(a, b)
	for _, d := range []*recordstest.Device{a, b} {
		if _, err := attach(d); !errors.Is(err, records.ErrInvalid) {
			t.Fatalf("a vault with %d chunks takes more: %v", len(d.Attachments()), err)
		}
	}
	a.Save(edit.PurgeHistory(a.State, a.Now, a.Random, recordstest.Must(a.Get("site")).Version))
	a.Save(attach(a))
}
