package checksum

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/kv"
)

func TestAnyOneByteIsMendedByItsChecksum(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	key, value := []byte("key"), make([]byte, 60)
	_, _ = random.Read(value)
	good := slices.Concat(key, Add(key, value))
	if OfKey(good[len(key):]) != Of(key, nil) || Mendings(good) != nil {
		t.Fatal("an intact entry is misread")
	}
	for at := range good {
		for wrong := range byte(255) {
			bad := bytes.Clone(good)
			if bad[at] ^= wrong + 1; !slices.EqualFunc(Mendings(bad), [][]byte{good}, bytes.Equal) {
				t.Fatalf("byte %d, wrong by %x, is not mended", at, wrong+1)
			}
		}
	}
}

func TestAChunkIsMendedOnlyIfItsNameProvesIt(t *testing.T) {
	chunk := bytes.Repeat([]byte("chunk"), 4000)
	name := sha256.Sum256(chunk)
	for key, mended := range map[string]bool{string(name[:]): true, "another name": false} {
		stored := Add([]byte(key), chunk)
		stored[100] ^= 4
		if got, err := StripIn(kv.Chunks, []byte(key), stored); bytes.Equal(got, chunk) != mended || errors.Is(err, kv.ErrDamaged) == mended {
			t.Errorf("%d bytes, and the error %v", len(got), err)
		}
	}
}
