package crypt

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"io"
	"slices"
	"sync"

	quickflate "github.com/klauspost/compress/flate"

	"keystead.example/keystead/internal/proto/format"
)

// Compressed content has the top bit of its length set, and is
//
//	size ‖ size of the outline ‖ size of the secrets (4 bytes each) ‖ the secrets ‖ DEFLATE of the outline
//
// The outline is the plaintext with a gap and a uvarint length in place of each secret. A gap of length 0 stands for
// the byte itself. So the compressor sees how long a secret is, and nothing else of it.
const (
	isCompressed   = 1 << 31
	compressedHead = 12
	gap            = 0xff

	// leastCompressed is the size below which a round trip costs more than the bytes.
	leastCompressed = 2 << 10
	// mostGain bounds a plaintext, and its outline, by their sealed size. So quotas of bytes also bound memory and time.
	mostGain = 8
)

// Span is the bytes of a plaintext from Start up to End.
type Span struct{ Start, End int }

// Both take longer to set up than a piece of a snapshot takes to pass through them.
var (
	deflaters = sync.Pool{New: func() any {
		w, _ := flate.NewWriter(nil, flate.DefaultCompression) // Only the level can be wrong.
		return w
	}}
	inflaters = sync.Pool{New: func() any { return &inflater{from: quickflate.NewReader(nil)} }}
)

// inflater keeps its outline's memory too. Fresh memory costs a process that opens one record more than inflating does.
type inflater struct {
	from io.Reader
	text []byte
}

// outline splits a plaintext. The listed spans ascend, and may reach past its ends.
func outline(plain []byte, listed []Span) (text, secrets []byte) {
	at := 0
	hide := func(end int) {
		if end > at {
			text, secrets = binary.AppendUvarint(append(text, gap), uint64(end-at)), append(secrets, plain[at:end]...)
			at = end
		}
	}
	for _, s := range listed {
		for hide(min(s.Start, len(plain))); at < min(s.End, len(plain)); at++ {
			if text = append(text, plain[at]); plain[at] == gap {
				text = append(text, 0)
			}
		}
	}
	hide(len(plain))
	return text, secrets
}

// compress also returns the size to pad that to.
func compress(plain []byte, listed []Span) (packed []byte, room int) {
	text, secrets := outline(plain, listed)
	for _, size := range []int{len(plain), len(text), len(secrets)} {
		packed = binary.BigEndian.AppendUint32(packed, uint32(size))
	}
	buf := bytes.NewBuffer(append(packed, secrets...))
	w := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(buf)
	_, _ = w.Write(text) // A buffer takes all.
	_ = w.Close()
	w.Reset(nil)
	return buf.Bytes(), padded(max(buf.Len(), max(len(plain), len(text))/mostGain+1))
}

// decompress is the inverse of compress.
func decompress(packed []byte, room int) ([]byte, error) {
	if len(packed) < compressedHead {
		return nil, ErrOpen
	}
	number := func(i int) uint64 { return uint64(binary.BigEndian.Uint32(packed[4*i:])) }
	size, outlined, hidden, rest := number(0), number(1), number(2), packed[compressedHead:]
	if size > format.MaxBody || outlined > 3*size || max(size, outlined) > mostGain*uint64(room) || hidden > uint64(len(rest)) {
		return nil, ErrOpen
	}
	in := inflaters.Get().(*inflater)
	defer inflaters.Put(in)
	in.text = slices.Grow(in.text[:0], int(outlined))[:outlined]
	_ = in.from.(flate.Resetter).Reset(bytes.NewReader(rest[hidden:]), nil)
	if _, err := io.ReadFull(in.from, in.text); err != nil {
		return nil, ErrOpen
	}
	return fill(in.text, rest[:hidden], int(size))
}

// fill is the inverse of outline.
func fill(text, secrets []byte, size int) ([]byte, error) {
	plain := make([]byte, 0, size)
	for {
		at := bytes.IndexByte(text, gap)
		if at < 0 {
			break
		}
		n, width := binary.Uvarint(text[at+1:])
		switch {
		case width <= 0 || n > uint64(len(secrets)):
			return nil, ErrOpen
		case n == 0:
			plain = append(plain, text[:at+1]...)
		default:
			plain, secrets = append(append(plain, text[:at]...), secrets[:n]...), secrets[n:]
		}
		text = text[at+1+width:]
	}
	if plain = append(plain, text...); len(plain) != size || len(secrets) > 0 {
		return nil, ErrOpen
	}
	return plain, nil
}
