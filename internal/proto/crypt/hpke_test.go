package crypt

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

func TestSigningKeysOfSmallOrderAreRefused(t *testing.T) {
	d := NewDevice(rand.Reader, "a")
	if err := CheckKeys(d.Identity, d.Link); err != nil {
		t.Fatal(err)
	}
	// The neutral point, with either sign bit; the two points of order 4; and one that is not on the curve.
	for _, key := range []format.PublicKey{{1}, {0: 1, 31: 0x80}, {}, {31: 0x80}, {2}} {
		author, link := *d.Identity, *d.Identity
		author.Author, link.LinkSign = key, key
		if CheckKeys(&author, d.Link) == nil || CheckKeys(&link, d.Link) == nil {
			t.Errorf("%x passes", key)
		}
	}
}
