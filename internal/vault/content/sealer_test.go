package content

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestOnlyNewPiecesGetNewChunksAndTheNewKey(t *testing.T) {
	old, next, vault := crypt.NewSecret(rand.Reader), crypt.NewSecret(rand.Reader), format.Hash{1}
	keys := crypt.Keyring{old.ID(): old, next.ID(): next}
	first := NewSealer(vault, keys, old.ID(), rand.Reader).Seal([]*records.Piece{{Data: []byte("same")}, {Data: []byte("before")}})

	s := NewSealer(vault, keys, next.ID(), rand.Reader)
	for id, data := range first.Made {
		s.Reuse(id, data)
	}
	s.Reuse(format.Hash{2}, []byte("rotted"))
	pieces := []*records.Piece{{Data: []byte("same")}, {Data: bytes.Repeat([]byte{7}, format.ChunkSize+1)}}
	second := s.Seal(pieces)
	if len(second.Chunks) != 3 || second.Chunks[0] != first.Chunks[0] || len(second.Made) != 2 || len(second.Keys) != 2 {
		t.Fatalf("%d chunks, %d of them new, under %d keys", len(second.Chunks), len(second.Made), len(second.Keys))
	}
	var opened []byte
	for _, id := range second.Chunks[1:] {
		plain, _ := crypt.Keyring{next.ID(): next}.Open(SnapshotContext(vault), second.Made[id])
		opened = append(opened, plain...)
	}
	if !bytes.Equal(opened, pieces[1].Data) {
		t.Fatal("the new key does not open the new piece")
	}
	if !slices.Equal(s.Seal(pieces).Chunks, second.Chunks) {
		t.Fatal("a second draft has sealed the same pieces again")
	}
}

func TestOnlyASnapshotThatIsQuickToInflateIsCompressed(t *testing.T) {
	key, d := crypt.NewSecret(rand.Reader), recordstest.NewDevice(t, 1)
	d.Load(recordstest.SampleEntries(50)...)
	piece := d.BeginPacking().Finish().Pieces[0]
	for filler, want := range map[int]bool{1: true, records.MostCompressed: false} {
		keys := crypt.Keyring{key.ID(): key}
		sealed := NewSealer(format.Hash{}, keys, key.ID(), rand.Reader).Seal([]*records.Piece{piece, {Data: make([]byte, filler)}})
		chunk := sealed.Made[sealed.Chunks[0]]
		if plain, err := keys.Open(SnapshotContext(format.Hash{}), chunk); err != nil || !bytes.Equal(plain, piece.Data) || len(chunk) < len(plain) != want {
			t.Errorf("beside %d bytes, %d are sealed in %d (%v)", filler, len(plain), len(chunk), err)
		}
	}
}
