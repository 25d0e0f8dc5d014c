package codec_test

import (
	"bytes"
	"io"
	"testing"

	"golang.org/x/crypto/chacha20poly1305"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestFilesRoundTripPadded(t *testing.T) {
	a := recordstest.NewDevice(t, 1)
	for _, size := range []int{0, 1, codec.MinPadded, codec.MinPadded + 1, format.ChunkSize, format.ChunkSize + 1, 3*format.ChunkSize - 1} {
		store, data := recordstest.ChunkStore{}, recordstest.Must(io.ReadAll(io.LimitReader(a.Random, int64(size))))
		a.Set("site", "notes", "")
		a.Save(edit.Attach(a.State, a.Now, a.Random, "site", "f", store.Seal(a, data)))
		f := recordstest.Must(a.File("site", "f"))
		var out bytes.Buffer
		if err := f.Open(&out, store.Load); err != nil || !bytes.Equal(out.Bytes(), data) {
			t.Fatalf("size %d: got %d bytes, %v", size, out.Len(), err)
		}
		for _, chunk := range store {
			if n := len(chunk) - chacha20poly1305.Overhead; n < codec.MinPadded || n&(n-1) != 0 || len(chunk) > format.MaxChunk {
				t.Errorf("size %d: a chunk of %d bytes", size, len(chunk))
			}
			if chunk[0] ^= 1; f.Open(io.Discard, store.Load) == nil {
				t.Errorf("size %d: an altered chunk was accepted", size)
			}
			chunk[0] ^= 1
		}
	}
}
