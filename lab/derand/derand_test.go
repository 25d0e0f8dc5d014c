package derand

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
)

func seeded(seed byte) *rand.ChaCha8 { return rand.NewChaCha8([32]byte{seed}) }

func TestStandardLibraryOpensWhatASeedSeals(t *testing.T) {
	for seed := range byte(20) {
		d, context := crypt.NewDevice(seeded(seed), "reader"), format.Hash{seed}
		text := bytes.Repeat([]byte{seed}, int(seed)*50)
		seal := func(seed byte) []byte {
			sealed, err := Sealer(seeded(seed))(d.Identity, context, text)
			if err != nil {
				t.Fatal(err)
			}
			return sealed
		}
		sealed := seal(seed)
		if opened, err := d.Author.Open(context, sealed); err != nil || !bytes.Equal(opened, text) {
			t.Fatalf("seed %d: opened %x, %v", seed, opened, err)
		}
		if _, err := d.Author.Open(format.Hash{seed + 1}, sealed); err == nil {
			t.Errorf("seed %d: opened under another context", seed)
		}
		if !bytes.Equal(sealed, seal(seed)) || bytes.Equal(sealed, seal(seed+1)) {
			t.Errorf("seed %d: the output does not follow the seed", seed)
		}
	}
}

func TestBadKeyIsRefused(t *testing.T) {
	if _, err := Sealer(seeded(0))(&format.Identity{KEM: []byte{1}}, format.Hash{}, nil); err == nil {
		t.Error("sealed to a one-byte key")
	}
}
