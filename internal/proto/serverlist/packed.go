package serverlist

import (
	"bytes"
	"compress/gzip"
	"io"
)

// maxPacked lets a welcome carry both the list that the owner set and its latest edition.
const maxPacked = 384 << 10

// Pack returns the list as devices store it and hand it on.
func (l *List) Pack() []byte { return pack(l.Marshal()) }

func pack(data []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(data) // A buffer takes everything.
	_ = w.Close()
	return packed.Bytes()
}

// IsPacked reports whether data begins as what Pack returns does.
func IsPacked(data []byte) bool { return bytes.HasPrefix(data, []byte{0x1f, 0x8b, 8}) }

// Unpack is the inverse of Pack. It verifies the list.
func Unpack(packed []byte) (*List, error) {
	data, err := unpack(packed, MaxSize)
	if err != nil {
		return nil, err
	}
	return parseSigned(data, MaxWritten)
}

// unpack returns one byte more than limit, if there is more.
func unpack(packed []byte, limit int64) ([]byte, error) {
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(unpacker, limit+1))
}

// Written returns the list as the body of an act. A long one fits only if it is packed.
func (l *List) Written() []byte {
	if l.needsVersion3() {
		return l.Pack()
	}
	return l.Marshal()
}

// ParseWritten reads the body of an act, by this release or an earlier one.
func ParseWritten(data []byte) (*List, error) {
	if IsPacked(data) {
		return Unpack(data)
	}
	return parseSigned(data, MaxWritten)
}
