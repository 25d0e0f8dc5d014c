package storage

import (
	"encoding/binary"

	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/vault/kv"
)

// EncodeMark returns a mark as it is stored.
func EncodeMark(mark kv.Mark) ([]byte, error) {
	data, err := binary.Append(nil, binary.BigEndian, &mark)
	return binary.BigEndian.AppendUint32(data, checksum.Of(nil, data)), err
}

// DecodeMark returns a zero mark for one that is torn, or of another version.
func DecodeMark(stored []byte) (mark kv.Mark) {
	if len(stored) == 0 || checksum.Check(nil, stored) != nil {
		return kv.Mark{}
	}
	if _, err := binary.Decode(stored[:len(stored)-checksum.Size], binary.BigEndian, &mark); err != nil || mark.Version != kv.MarkVersion {
		return kv.Mark{}
	}
	return mark
}
