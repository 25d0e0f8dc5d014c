package frames_test

import (
	"bytes"
	"io"
	"testing"

	"keystead.example/keystead/internal/proto/frames"
)

func FuzzRead(f *testing.F) {
	f.Add([]byte("keystead bundle\n\x01\x00\x00\x00\x02hi\x00\x00\x00\x00"))
	f.Add([]byte("keystead bundle\n\x01\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var again bytes.Buffer
		err := frames.Write(&again, "bundle", func(emit func([]byte) error) error { return frames.Read(bytes.NewReader(data), "bundle", emit) })
		// A file of version 1 is written again with today's number.
		today := bytes.Replace(data, []byte("bundle\n\x01"), []byte("bundle\n\x02"), 1)
		if err == nil && !bytes.HasPrefix(data, again.Bytes()) && !bytes.HasPrefix(today, again.Bytes()) {
			t.Fatalf("%q was read as %q", data, again.Bytes())
		}
	})
}

func TestWriteRefusesWhatReadWould(t *testing.T) {
	for size, readable := range map[int]bool{0: false, 1: true, frames.MaxFrame: true, frames.MaxFrame + 1: false} {
		err := frames.Write(io.Discard, "bundle", func(emit func([]byte) error) error { return emit(make([]byte, size)) })
		if (err == nil) != readable {
			t.Errorf("a frame of %d bytes gives %v", size, err)
		}
	}
}
