package exchange

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

func FuzzUnpack(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x03one\x00\x00\x00\x03two"))
	f.Add([]byte("\x00\x00\x00\x03one\x00\x00\x00\x03twa"))
	f.Add([]byte("\x00\x00\x00\x03one\xff\xff\xff\xfftwo"))
	f.Add([]byte("\x00\x00\x00\x03one\x00"))
	var item format.Item
	var whole []byte
	for _, chunk := range []string{"one", "two"} {
		item.Last = append(item.Last, briefName(sha256.Sum256([]byte(chunk))))
		whole = append(binary.BigEndian.AppendUint32(whole, uint32(len(chunk))), chunk...)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		chunks := unpack(item, data)
		genuine := len(data) >= len(whole) && string(data[:len(whole)]) == string(whole)
		if genuine != (chunks != nil) || genuine && (string(chunks[0]) != "one" || string(chunks[1]) != "two") {
			t.Fatalf("%q gives %q", data, chunks)
		}
	})
}
