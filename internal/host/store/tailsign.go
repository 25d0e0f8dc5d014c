package store

import (
	"bytes"
	"encoding/binary"
	"os"

	"keystead.example/keystead/internal/host/storage/checksum"
)

// A tail that lacks its last records looks whole, and a closed vault has none at all. So bbolt's file has a sign of how
// far the tail goes, in the unused rest of its first meta page:
//
//	generation | the tail's length (4 bytes) | CRC-32C of both
//
// It is written once a record is durable, and the next fold voids it. It needs no flush: a copy reads it at once, one
// that lags raises no false alarm, and Open brings it up to date. Releases up to 0.6.0 wrote only the generation.
const tailSignAt, tailSignSize = 128, generationSize + 4 + checksum.Size

func (t *tail) sign(db *os.File) {
	if t.end <= t.signed {
		return
	}
	sign := checksum.Add(nil, binary.BigEndian.AppendUint32(bytes.Clone(t.generation), uint32(t.end)))
	if _, err := db.WriteAt(sign, tailSignAt); err == nil { // Otherwise the next commit tries again.
		t.signed = t.end
	}
}

// readSign must come before the tail is read, since another process may be adding a record.
func (t *tail) readSign(db *os.File) error {
	sign := make([]byte, tailSignSize)
	_, err := db.ReadAt(sign, tailSignAt)
	switch {
	case !bytes.Equal(sign[:generationSize], t.generation):
		t.signed = 0
	case checksum.Check(nil, sign) == nil:
		t.signed = int(min(binary.BigEndian.Uint32(sign[generationSize:]), tailLimit))
	default:
		t.signed = tailBlock
	}
	return err
}

// behind reports whether the two files lack something that was stored: the tail is from a later time
// than bbolt's file, or does not have all the records that the sign speaks of.
func (t *tail) behind() bool { return t.ahead || t.end < t.signed }
