package local

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"keystead.example/keystead/internal/vault/kv"
)

func FuzzSpare(f *testing.F) {
	f.Add([]byte("a chunk"))
	f.Add(make([]byte, kv.ApartSize-1))
	f.Add(append([]byte{0xff, 0xff, 0xff, 0xff}, spareKey(sha256.Sum256(nil))...))
	f.Fuzz(func(t *testing.T, data []byte) {
		ChunkInEntry(spareKey(sha256.Sum256(nil)), data)
		name := sha256.Sum256(data)
		if spare := padded(name, data); len(spare) < kv.ApartSize || !bytes.Equal(ChunkInEntry(spareKey(name), spare), data) {
			t.Errorf("a spare of %d bytes does not give back its chunk", len(spare))
		}
	})
}
