package kv

import "encoding/binary"

func PosKey(pos uint64) []byte { return binary.BigEndian.AppendUint64(nil, pos) }

// NonNil keeps an empty value from meaning a deletion.
func NonNil(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}
