package exchange

import (
	"bytes"
	"slices"
	"testing"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/wire"
)

// The sizes are those of 32 devices, with the longest chain and the most removals that a letter carries.
func TestAHeadFitsItsSlotAndLeavesOutNoStatementForGood(t *testing.T) {
	var gossip [][]byte
	for i := range byte(format.MaxPaired - 1) {
		gossip = append(gossip, bytes.Repeat([]byte{i}, 2700))
	}
	told := map[byte]bool{}
	for counter := range uint64(len(gossip)) {
		letter := &format.Letter{Statement: make([]byte, 2700), Acts: []format.Signed{{Header: make([]byte, 80<<10)}}, Gossip: slices.Clip(gossip)}
		if head := fitHead(letter, counter, func() []byte { return format.Encode(letter) }); len(head) > wire.MaxHead || len(letter.Gossip) < 15 {
			t.Fatalf("the head has %d bytes, and %d statements", len(head), len(letter.Gossip))
		}
		for _, s := range letter.Gossip {
			told[s[0]] = true
		}
	}
	if len(told) != len(gossip) {
		t.Errorf("only %d statements were ever passed on", len(told))
	}
}
