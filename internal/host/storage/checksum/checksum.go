// Package checksum is how every store tells that an entry is intact, and that none is missing. A value is stored with
// the CRC-32C of its key and itself at its end.
package checksum

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"keystead.example/keystead/internal/vault/kv"
)

// Size is that of a checksum.
const Size = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Of returns the checksum of an entry.
func Of(key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value)
}

// Add returns a value as it is stored.
func Add(key, value []byte) []byte {
	stored := append(make([]byte, 0, len(value)+Size), value...)
	return binary.BigEndian.AppendUint32(stored, Of(key, value))
}

// Check fails with kv.ErrDamaged unless a stored value is intact.
func Check(key, stored []byte) error {
	end := len(stored) - Size
	if end < 0 || Of(key, stored[:end]) != binary.BigEndian.Uint32(stored[end:]) {
		return fmt.Errorf("%w: a checksum does not match", kv.ErrDamaged)
	}
	return nil
}

// Strip returns a copy of a stored value, if it is intact.
func Strip(key, stored []byte) ([]byte, error) {
	if err := Check(key, stored); err != nil {
		return nil, err
	}
	return bytes.Clone(stored[:len(stored)-Size]), nil
}

// StripIn is Strip for a value of a table. No audit reads the chunks, so one wrong byte in one is mended here, and proved by its name.
func StripIn(t kv.Table, key, stored []byte) ([]byte, error) {
	value, err := Strip(key, stored)
	if err == nil || t != kv.Chunks {
		return value, err
	}
	for _, entry := range Mendings(slices.Concat(key, stored)) {
		chunk := entry[len(key):max(len(entry)-Size, len(key))]
		if name := sha256.Sum256(chunk); bytes.HasSuffix(key, name[:]) {
			return chunk, nil
		}
	}
	return nil, err
}

// Share is one entry's part of a store's tally, which is the sum of all. A checksum shows that a value is intact. The tally shows
// that none is missing, out of date or in another's table. A chunk is named by its hash, so its checksum is left
// out, and the tally can be checked without reading any.
func Share(t kv.Table, key []byte, size int64, stored []byte) uint64 {
	var buffer [96]byte
	text := binary.BigEndian.AppendUint64(append(buffer[:0], byte(t)), uint64(size))
	if t != kv.Chunks {
		text = append(text, stored[max(len(stored)-Size, 0):]...)
	}
	sum := sha256.Sum256(append(text, key...))
	return binary.BigEndian.Uint64(sum[:])
}
