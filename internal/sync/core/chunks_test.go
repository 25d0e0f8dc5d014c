package core_test

import (
	"bytes"
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
)

// A device that reads itself from disk again forgets which chunks were about to be saved.
func TestSaveRefusesAnAttachmentWhoseChunksWereDropped(t *testing.T) {
	r, d := newRig(t, 1)
	d[0].put("file")
	file, err := codec.Seal(bytes.NewReader([]byte("scan")), rand.Reader, func(chunk []byte) error { d[0].Replica.Wanted.PutChunk(chunk); return nil })
	r.ok(err)
	d[0].flush()
	again := d[0].copy()
	again.purge("other")
	if _, err := again.Replica.Readback.Chunk(file.Chunks[0]); err == nil {
		t.Fatal("the checkpoint was meant to drop the chunk")
	}
	state, err := again.Replica.Records()
	r.ok(err)
	draft, err := edit.Attach(state, r.now().UnixMilli(), rand.Reader, "file", "scan", file)
	r.ok(err)
	head := again.Replica.Graph().Head()
	if _, err := again.Replica.Save(draft); err == nil || again.Replica.Graph().Head() != head {
		t.Fatal("an attachment was saved without its contents")
	}
}
