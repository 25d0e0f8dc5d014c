package backupfile

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/frames"
	"keystead.example/keystead/internal/vault/kv"
)

// FuzzBackup reads arbitrary files, and arbitrary batches that are validly sealed.
func FuzzBackup(f *testing.F) {
	paper, key := crypt.PaperDevice(crypt.Secret{1}), crypt.Secret{2}
	sealedKey, err := crypt.SealTo(paper.Identity, backupContext, key[:])
	if err != nil {
		f.Fatal(err)
	}
	file := func(batches ...[]byte) []byte {
		var b bytes.Buffer
		_ = frames.Write(&b, backupKind, func(emit func([]byte) error) error {
			_ = emit(sealedKey)
			for i, batch := range batches {
				_ = emit(key.Seal(rand.Reader, nil, batch, binary.BigEndian.AppendUint64(nil, uint64(i+1))))
			}
			return nil
		})
		return b.Bytes()
	}
	batch, end := format.Encode([]kv.Write{{Table: kv.Log, Key: []byte("key"), Value: []byte("value")}}), format.Encode([]kv.Write{})
	f.Add(batch)
	f.Add(file(batch, end))
	f.Fuzz(func(t *testing.T, data []byte) {
		entries := 0
		count := func(writes []kv.Write) error { entries += len(writes); return nil }
		if Read(bytes.NewReader(data), paper.Author, count) == nil && entries != 1 {
			t.Fatalf("a file that nobody sealed gave %d entries", entries)
		}
		entries = 0
		if Read(bytes.NewReader(file(data)), paper.Author, count) == nil && entries > 0 {
			t.Fatal("a backup without its end was accepted")
		}
	})
}
