package daemon

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"

	"github.com/fxamacker/cbor/v2"

	"keystead.example/keystead/internal/app/ops"
)

// protocolVersion changes with the frames. What an operation means is settled by the release, which hosts of version 1 did not compare.
const protocolVersion = 3

const (
	// maxFrame bounds one frame. The largest is a whole import.
	maxFrame = math.MaxInt32
	// streamChunk is how much of a stream one frame carries.
	streamChunk = 256 << 10
	// frameGrowth bounds a frame's buffer, as a multiple of what has arrived.
	frameGrowth = 16
	headerSize  = 5
)

// A frame is its kind, a 32-bit big-endian length and a body.
type frame struct {
	kind frameKind
	body []byte
}

type frameKind byte

const (
	frameHello   frameKind = iota + 1 // either way, first: hello, then welcome
	frameCall                         // to the host: a request
	frameStarted                      // from the host: the call is about to run
	frameResult                       // from the host: the call's result
	frameFailed                       // from the host: a remoteError
	frameWant                         // from the host: send more input
	frameData                         // either way: part of a stream; empty ends the input
	frameConfirm                      // from the host: a newcomer; back: the owner's answer
)

type hello struct {
	Version int
	Role    Role
	Release string
}

type welcome struct {
	Version int
	Role    Role
	Verdict verdict
}

// A verdict is a host's answer to a hello.
type verdict int

const (
	admitted verdict = iota
	yielding         // the host is closing the vault for this caller
	occupied         // the caller must wait until the host has finished
	foreign          // the host is of another release, and might not do what the caller tells the owner
)

type request struct {
	Op    string
	Input cbor.RawMessage
	Peek  bool // the call does not put off auto-lock
}

func newRequest(r ops.Request) (request, error) {
	input, err := encMode.Marshal(r.In)
	return request{r.Op.Name, input, r.Peek}, err
}

// Strings travel as bytes, since a value need not be UTF-8, and nil slices as
// empty ones, so that no listing is ever printed as null.
var (
	encMode = must(cbor.EncOptions{
		String:        cbor.StringToByteString,
		NilContainers: cbor.NilContainerAsEmpty,
		Time:          cbor.TimeRFC3339Nano,
	}.EncMode())
	decMode = must(cbor.DecOptions{
		ByteStringToString:  cbor.ByteStringToStringAllowed,
		ByteStringToTime:    cbor.ByteStringToTimeAllowed,
		FieldNameByteString: cbor.FieldNameByteStringAllowed,
		MaxArrayElements:    math.MaxInt32,
		MaxMapPairs:         math.MaxInt32,
	}.DecMode())
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func writeFrame(w io.Writer, kind frameKind, body []byte) error {
	if len(body) > maxFrame {
		return errTooLarge
	}
	header := binary.BigEndian.AppendUint32([]byte{byte(kind)}, uint32(len(body)))
	parts := net.Buffers{header}
	if len(body) > 0 { // an empty write would block on a pipe
		parts = append(parts, body)
	}
	_, err := parts.WriteTo(w)
	return err
}

func writeValue(w io.Writer, kind frameKind, v any) error {
	body, err := encMode.Marshal(v)
	if err != nil {
		return err
	}
	return writeFrame(w, kind, body)
}

func readFrame(r io.Reader) (frame, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return frame{}, err
	}
	size := int64(binary.BigEndian.Uint32(header[1:]))
	if size > maxFrame {
		return frame{}, errTooLarge
	}
	// Memory follows the bytes that arrive, not the length that is claimed.
	var body []byte
	for have := int64(0); have < size; have = int64(len(body)) {
		longer := make([]byte, min(size, max(streamChunk, frameGrowth*have)))
		if _, err := io.ReadFull(r, longer[copy(longer, body):]); err != nil {
			return frame{}, fmt.Errorf("frame cut short: %w", io.ErrUnexpectedEOF)
		}
		body = longer
	}
	return frame{frameKind(header[0]), body}, nil
}

func (f frame) decode(kind frameKind, v any) error {
	if f.kind != kind {
		return errProtocol
	}
	return decMode.Unmarshal(f.body, v)
}

func readValue(r io.Reader, kind frameKind, v any) error {
	f, err := readFrame(r)
	if err != nil {
		return err
	}
	return f.decode(kind, v)
}
