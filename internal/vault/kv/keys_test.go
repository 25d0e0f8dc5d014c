package kv

import (
	"bytes"
	"testing"
)

func TestKeysSortAsTheirPositionsDo(t *testing.T) {
	for _, pos := range []uint64{0, 255, 1<<16 - 1, 1<<32 - 1, 1<<63 - 1} {
		if bytes.Compare(PosKey(pos), PosKey(pos+1)) >= 0 {
			t.Errorf("a scan would not give %d before %d", pos, pos+1)
		}
	}
}
