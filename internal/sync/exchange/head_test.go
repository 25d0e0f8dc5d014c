package exchange

import (
	"bytes"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/letters"
)

// fitHead fits a head that has a slot's whole room.
func fitHead(letter *format.Letter, counter uint64, seal func() []byte) []byte {
	return headFit{share: wire.MaxHead, most: wire.MaxHead, seal: seal}.head(letter, counter)
}

// Each device writes its head as it is paired, and never again.
func TestTheSharesOfAGrowingVaultFitOneBox(t *testing.T) {
	total := 0
	for slots := 1; slots <= format.MaxPaired; slots++ {
		total += headShare(slots, slots)
	}
	if total > wire.MaxBoxHeads || wire.MaxSlots*headShare(2, wire.MaxSlots) > wire.MaxBoxHeads {
		t.Errorf("the heads take %d bytes", total)
	}
}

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

func TestAHeadFitsWithTheLargestStatement(t *testing.T) {
	letter := &format.Letter{
		Statement: make([]byte, format.MaxStatement), Acts: []format.Signed{{Header: make([]byte, 80<<10)}}, Pin: new(format.Signature),
		Offer: slices.Repeat([]format.Item{{Size: wire.MaxPart}}, wire.MaxParts),
	}
	head := fitHead(letter, 0, func() []byte { return append(format.Encode(letter), make([]byte, letters.PartOverhead)...) })
	if len(head) > wire.MaxHead || len(letter.Offer) != wire.MaxParts || letter.Pin != nil {
		t.Errorf("the head has %d bytes, offers %d parts, and has the pin %v", len(head), len(letter.Offer), letter.Pin)
	}
}
