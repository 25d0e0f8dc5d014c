package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/vault/kv"
)

// A tally is a sum over all entries of the tables, kept beside them. A checksum shows that a value is
// intact. The tally shows that none is missing, out of date or in another's table.
type tally uint64

var tallyKey = []byte("tally")

// tallyOf is one entry's part of the sum. A chunk is named by its hash, so its checksum is left
// out, and the tally can be checked without reading any.
func tallyOf(t kv.Table, key []byte, size int64, stored []byte) tally {
	var buffer [96]byte
	text := binary.BigEndian.AppendUint64(append(buffer[:0], byte(t)), uint64(size))
	if t != kv.Chunks {
		text = append(text, stored[max(len(stored)-checksumSize, 0):]...)
	}
	sum := sha256.Sum256(append(text, key...))
	return tally(binary.BigEndian.Uint64(sum[:]))
}

// record is the tally as it is stored beside a generation.
func (t tally) record(generation []byte) []byte {
	return withChecksum(tallyKey, slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(t)), generation))
}

// readTally returns the tally in a record, if it goes with the stored generation. Earlier releases
// keep no tally, but change the generation with every transaction.
func readTally(record, generation []byte) (t tally, current bool) {
	const size = 8
	if len(record) < size+checksumSize || !bytes.Equal(record[size:len(record)-checksumSize], generation) {
		return 0, false
	}
	return tally(binary.BigEndian.Uint64(record)), true
}
