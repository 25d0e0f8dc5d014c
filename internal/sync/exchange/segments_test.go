package exchange

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
)

// Whatever range a mailbox sends, and wherever it says that it lies, what opens is the item's own bytes at that place.
func FuzzOpenRange(f *testing.F) {
	random, item := rand.NewChaCha8([32]byte{}), make([]byte, 2*Segment+10)
	_, _ = random.Read(item)
	key, id := crypt.Secret{1}, format.Hash{2}
	part := New(nil, random).sealSegments(key, id, 0, item)
	f.Add(uint32(0), part)
	f.Add(uint32(sealedSize(2*Segment)), part[sealedSize(2*Segment):])
	f.Fuzz(func(t *testing.T, offset uint32, sealed []byte) {
		o := &Offer{Deposit: &Deposit{key: key}, items: []format.Item{{ID: id, Size: uint32(len(item))}}}
		piece, err := o.OpenRange(partID(key, id), offset, sealed)
		if err == nil && len(piece.Data) > 0 && !bytes.HasPrefix(item[piece.Offset:], piece.Data) {
			t.Fatalf("%d wrong bytes at %d", len(piece.Data), piece.Offset)
		}
	})
}
