package replica_test

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// importFiles gives the device records of ten small attachments each, and returns their chunks.
func (d *device) importFiles(count int) (chunks []format.Hash) {
	entries := make([]transfer.Entry, count/10)
	for i := range entries {
		entries[i].Path = fmt.Sprint(d.Self().Name, "/", i)
		for j := range 10 {
			data := []byte(fmt.Sprint(entries[i].Path, "/", j))
			file := records.File{Digest: sha256.Sum256(data), Size: 1, Chunks: []format.Hash{d.Stock.PutChunk(data)}}
			chunks = append(chunks, file.Chunks...)
			entries[i].Files = append(entries[i].Files, transfer.NamedFile{Name: fmt.Sprint(j), File: file})
		}
	}
	d.importAll(entries)
	return chunks
}

func (d *device) fetchAll(from *device) {
	d.vault.Helper()
	var chunks [][]byte
	for _, h := range d.Stock.MissingChunks() {
		chunks = append(chunks, from.ChunkData(h))
	}
	d.TakeChunks(chunks)
	if d.commit(); d.Contact.Missing() > 0 {
		d.vault.Fatalf("%s lacks %d items", d.Self().Name, d.Contact.Missing())
	}
}

func TestAVaultWithMoreChunksThanAHeaderNamesErasesAPurgeAndNoAttachment(t *testing.T) {
	t.Parallel()
	v, all := newVault(t, 2)
	const each = format.MaxChunksPerCheckpoint/2 + 20
	all[0].put("secret")
	meet(all...)
	chunks := slices.Concat(all[0].importFiles(each), all[1].importFiles(each))
	meet(all...)
	all[0].fetchAll(all[1])
	all[1].fetchAll(all[0])
	for _, path := range []string{"secret", all[1].Self().Name + "/0"} {
		all[0].edit(func(s *records.State) (records.Draft, error) { return edit.Purge(s, v.wall, rand.Reader, path) })
		all[0].Aside.WriteCheckpoint()
		all[0].commit()
		meet(all...)
	}
	purged, kept := chunks[len(chunks)/2:][:10], slices.Delete(slices.Clone(chunks), len(chunks)/2, len(chunks)/2+10)

	newcomer, _ := all[1].welcome("newcomer")
	meet(all[1], newcomer)
	if !newcomer.Stock.HasChunksFor(newcomer.peer(all[1])) {
		t.Error("the newcomer does not know where to fetch the attachments")
	}
	newcomer.fetchAll(all[1])
	v.wall += time.Hour.Milliseconds()
	for _, d := range append(all, newcomer) {
		d = d.reopened()
		v.ok(d.Eraser.EmptyAttic()) // which no longer keeps any chunk
		d.commit()
		if d.expectQuiet(); d.Final.StoresFinalHistory() || slices.ContainsFunc(purged, d.Stock.HoldsChunk) {
			t.Errorf("%s has not erased the purges", d.Self().Name)
		}
		if slices.ContainsFunc(kept, func(h format.Hash) bool { return !d.Stock.HoldsChunk(h) }) {
			t.Errorf("%s has lost an attachment", d.Self().Name)
		}
	}
}
