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
	"keystead.example/keystead/internal/vault/recovery"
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

// FuzzLabel reads arbitrary files, and arbitrary labels that are validly sealed. Any past member could have sealed one.
func FuzzLabel(f *testing.F) {
	home := crypt.Secret{3}
	file := func(label []byte) []byte {
		var b bytes.Buffer
		sealed := append(home.Derive("backup label").Seal(rand.Reader, nil, label, nil), make([]byte, labelTag)...)
		_ = frames.WriteLabelled(&b, backupKind, sealed, func(emit func([]byte) error) error { return emit([]byte("frame")) })
		return b.Bytes()
	}
	sound := format.Encode(recovery.NewInventory([]format.Ref{{Seq: 1}}, []format.Hash{{1}}, nil))
	f.Add(sound)
	f.Add(file(sound))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, found := ReadLabel(bytes.NewReader(data), crypt.Secret{4}); found {
			t.Fatal("a label that nobody sealed was found")
		}
		whole := file(data)
		if label, found := ReadLabel(bytes.NewReader(whole), home); bytes.Equal(data, sound) && (!found || len(label.Frontier) != 1) {
			t.Fatal("a sound label was not found")
		}
		if _, found := ReadLabel(bytes.NewReader(whole[:len(whole)-1]), home); found {
			t.Fatal("a file that is cut short has a label")
		}
	})
}
