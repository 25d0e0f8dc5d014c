package frames_test

import (
	"bytes"
	"testing"

	"keystead.example/keystead/internal/frames"
)

func FuzzRead(f *testing.F) {
	f.Add([]byte("keystead bundle\n\x01\x00\x00\x00\x02hi\x00\x00\x00\x00"))
	f.Add([]byte("keystead bundle\n\x01\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var again bytes.Buffer
		err := frames.Write(&again, "bundle", func(emit func([]byte) error) error { return frames.Read(bytes.NewReader(data), "bundle", emit) })
		if err == nil && !bytes.HasPrefix(data, again.Bytes()) {
			t.Fatalf("%q was read as %q", data, again.Bytes())
		}
	})
}
