package crypt

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/format"
)

func TestABulkOpensAsItWasAndIsNeverLarger(t *testing.T) {
	key := NewSecret(rand.Reader)
	keys := Keyring{key.ID(): key}
	rapid.Check(t, func(t *rapid.T) {
		unit := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 'a', 0x80, gap}), 1, 300).Draw(t, "unit")
		plain := bytes.Repeat(unit, rapid.IntRange(1, 100).Draw(t, "times"))
		ends := rapid.SliceOf(rapid.IntRange(-100, len(plain)+100)).Draw(t, "ends")
		slices.Sort(ends)
		var listed []Span
		for i := 1; i < len(ends); i += 2 {
			listed = append(listed, Span{ends[i-1], ends[i]})
		}
		sealed := keys.SealBulk(rand.Reader, key.ID(), format.Hash{}, plain, listed)
		if got, err := keys.Open(format.Hash{}, sealed); err != nil || !bytes.Equal(got, plain) {
			t.Fatalf("it does not open as it was: %v", err)
		}
		if len(sealed) > len(keys.Seal(rand.Reader, key.ID(), format.Hash{}, plain)) || len(sealed)*mostGain < len(plain) {
			t.Fatalf("%d bytes are sealed in %d", len(plain), len(sealed))
		}
	})
}

func TestWhatIsUnpackedIsBounded(t *testing.T) {
	key := NewSecret(rand.Reader)
	keys := Keyring{key.ID(): key}
	open := func(packed []byte, room int) error {
		_, err := keys.Open(format.Hash{}, keys.seal(rand.Reader, key.ID(), format.Hash{}, packed, isCompressed, room))
		return err
	}
	zeros := func(n int) ([]byte, int) { return compress(make([]byte, n), []Span{{0, n}}) }
	packed, room := zeros(format.MaxBody)
	if err := open(packed, room); err != nil {
		t.Fatal(err)
	}
	understated := bytes.Clone(packed)
	binary.BigEndian.PutUint32(understated, format.MaxBody-1)
	for what, err := range map[string]error{
		"too much for its size": open(packed, len(packed)),
		"more than a body":      open(zeros(format.MaxBody + 1)),
		"more than it says":     open(understated, room),
		"cut short":             open(packed[:len(packed)/2], room),
	} {
		if !errors.Is(err, ErrOpen) {
			t.Errorf("%s: %v", what, err)
		}
	}
}

func FuzzDecompress(f *testing.F) {
	packed, _ := compress([]byte("listed\xff secret listed"), []Span{{0, 8}, {14, 21}})
	f.Add(packed, []byte("a\xff\x02b\xff\x00"))
	f.Fuzz(func(t *testing.T, packed, text []byte) {
		if plain, err := decompress(packed, len(packed)); err == nil && len(plain) > mostGain*len(packed) {
			t.Fatalf("%d bytes gave %d", len(packed), len(plain))
		}
		if plain, err := fill(text, []byte("xy"), 5); err == nil && len(plain) != 5 {
			t.Fatalf("%q gave %q", text, plain)
		}
	})
}
