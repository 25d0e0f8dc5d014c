package daemon

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"testing"
)

func TestAFrameIsReadWholeOrNotAtAll(t *testing.T) {
	for _, size := range []int{1, streamChunk, streamChunk + 1, frameGrowth*streamChunk + 1} {
		var sent bytes.Buffer
		body := make([]byte, size)
		rand.Read(body)
		if err := writeFrame(&sent, frameData, body); err != nil {
			t.Fatal(err)
		}
		if _, err := readFrame(bytes.NewReader(sent.Bytes()[:sent.Len()-1])); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("%d bytes less one: %v", size, err)
		}
		sent.WriteString("next")
		if f, err := readFrame(&sent); err != nil || !bytes.Equal(f.body, body) || sent.String() != "next" {
			t.Errorf("%d bytes came as %d: %v", size, len(f.body), err)
		}
	}
}
