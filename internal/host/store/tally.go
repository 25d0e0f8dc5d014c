package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/vault/kv"
)

// A tally is the sum of all entries' checksum.Share, kept beside the tables.
type tally uint64

var tallyKey = []byte("tally")

func tallyOf(t kv.Table, key []byte, size int64, stored []byte) tally {
	return tally(checksum.Share(t, key, size, stored))
}

// record is the tally as it is stored beside a generation.
func (t tally) record(generation []byte) []byte {
	return checksum.Add(tallyKey, slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(t)), generation))
}

// readTally returns the tally in a record, if it goes with the stored generation. Earlier releases
// keep no tally, but change the generation with every transaction.
func readTally(record, generation []byte) (t tally, current bool) {
	const size = 8
	if len(record) < size+checksum.Size || !bytes.Equal(record[size:len(record)-checksum.Size], generation) {
		return 0, false
	}
	return tally(binary.BigEndian.Uint64(record)), true
}
