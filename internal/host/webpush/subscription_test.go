package webpush

import (
	"bytes"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
)

// A subscription comes from a device that may be stolen. Nothing is sent here.
func FuzzSubscription(f *testing.F) {
	key := NewKey(func(byte) []byte { return bytes.Repeat([]byte{1}, 32) })
	f.Add(format.Encode(&Subscription{"https://push.invalid:443/a", key.PublicKey().Bytes(), make([]byte, AuthSize), key.Bytes()}))
	f.Fuzz(func(t *testing.T, body []byte) {
		s := new(Subscription)
		if format.Decode(body, s) != nil || s.Validate() != nil {
			return
		}
		if !plainASCII(s.Service()) {
			t.Fatalf("the service %q is not safe to print", s.Service())
		}
		if _, err := s.authorization(time.Unix(0, 0)); err != nil {
			t.Fatal(err)
		}
		if sealed, err := Encrypt(s, nil, BodySize); err != nil || len(sealed) != BodySize {
			t.Fatalf("a body of %d bytes: %v", len(sealed), err)
		}
	})
}
