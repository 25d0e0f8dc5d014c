package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// Type is the first byte of a frame. Its body's length follows, as a varint.
type Type uint8

// The frame types, one for each Message.
const (
	TypeHello Type = iota + 1
	TypeWelcome
	TypeRefusal
	TypePacket
	TypePing
	TypePong
	TypeCheckIn
	TypeCheckedIn
	TypeChanged
	TypeReadBox
	TypeUpload
	TypeUploaded
	TypeFetchRange
	TypeRange
	TypeAskEdition
	TypeEdition
	TypeForward
	TypeForwarded
)

// IsRequest reports whether frames of this type ask a mailbox for an answer.
func (t Type) IsRequest() bool {
	return t == TypeCheckIn || t == TypeReadBox || t == TypeUpload || t == TypeFetchRange
}

const (
	// MaxHeader is the longest that a frame's type and length can be.
	MaxHeader = 5
	// MaxToken bounds an access token.
	MaxToken = 128
	// maxHello leaves room for later versions, which must be read to be refused.
	maxHello = 512
	// maxTicket bounds the ticket in a Welcome.
	maxTicket = 256
)

// ErrMalformed is wrapped by every error about the contents of a frame.
var ErrMalformed = errors.New("malformed frame")

// maxBody lets a reader refuse an oversized frame from its header alone.
var maxBody = [...]int{
	TypeHello:      maxHello,
	TypeWelcome:    32 + maxTicket,
	TypeRefusal:    8,
	TypePacket:     binary.MaxVarintLen32 + MaxData,
	TypePing:       0,
	TypePong:       0,
	TypeCheckIn:    MaxData + MaxHead + 16<<10,
	TypeCheckedIn:  MaxFrame - MaxHeader,
	TypeReadBox:    64 + 18*MaxSlots,
	TypeUpload:     MaxData + 96,
	TypeUploaded:   16,
	TypeFetchRange: 32,
	TypeRange:      MaxData + 32,
	TypeChanged:    18,
	TypeAskEdition: MaxOutline + 8,
	TypeEdition:    MaxData + 8,
	TypeForward:    10 + MaxForward,
	TypeForwarded:  1 + MaxForward,
}

// Header is the start of a frame.
type Header struct {
	Type Type
	Size int // of the header itself; 0 if it is not complete yet
	Body int // bytes that follow it
}

// ParseHeader reads the header at the start of b, and checks the length
// against the type's limit. If b is too short to tell, it returns a zero Header.
func ParseHeader(b []byte) (Header, error) {
	if len(b) == 0 {
		return Header{}, nil
	}
	t := Type(b[0])
	if t < TypeHello || int(t) >= len(maxBody) {
		return Header{}, fmt.Errorf("%w: unknown type %d", ErrMalformed, t)
	}
	n, size := binary.Uvarint(b[1:min(len(b), MaxHeader)])
	if size == 0 && len(b) < MaxHeader {
		return Header{}, nil
	}
	if size != uvarintLen(n) || n > uint64(maxBody[t]) {
		return Header{}, fmt.Errorf("%w: bad length for type %d", ErrMalformed, t)
	}
	return Header{t, 1 + size, int(n)}, nil
}

// Read reads one message and nothing past it, so r should be buffered. The
// message owns its bytes. Memory is taken as bytes arrive, not as they are
// announced. Read returns io.EOF only between frames.
func Read(r io.Reader) (Message, error) {
	var (
		head [MaxHeader]byte
		h    Header
	)
	for n := 0; h.Size == 0; n++ {
		_, err := io.ReadFull(r, head[n:n+1])
		if err != nil && n == 0 {
			return nil, err
		} else if err != nil {
			return nil, truncated(err)
		}
		if h, err = ParseHeader(head[:n+1]); err != nil {
			return nil, err
		}
	}
	const first, growth = 16 << 10, 4
	var body []byte
	for len(body) < h.Body {
		next := make([]byte, min(h.Body, max(first, growth*len(body))))
		if _, err := io.ReadFull(r, next[copy(next, body):]); err != nil {
			return nil, truncated(err)
		}
		body = next
	}
	return decodeBody(h.Type, decoder{rest: body})
}

func truncated(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
