package format

import (
	"bytes"
	"testing"
)

func FuzzArraysDecodeAsTheLibraryWould(f *testing.F) {
	for _, size := range []int{0, 15, 16, 32, 64, 65} {
		f.Add(Encode(bytes.Repeat([]byte{7}, size)))
	}
	f.Add(Encode([]int{1, 2}))
	f.Add(Encode("text"))
	f.Fuzz(func(t *testing.T, data []byte) {
		hash, id, sig := Hash{31: 1}, DeviceID{15: 1}, Signature{63: 1}
		plainHash, plainID, plainSig := [32]byte(hash), [16]byte(id), [64]byte(sig)
		alike := func(ours, plain any) bool { return (Decode(data, ours) == nil) == (Decode(data, plain) == nil) }
		if !alike(&hash, &plainHash) || !alike(&id, &plainID) || !alike(&sig, &plainSig) || hash != plainHash || id != plainID || sig != plainSig {
			t.Fatalf("%x decodes to %x, and as a plain array to %x", data, sig, plainSig)
		}
	})
}
