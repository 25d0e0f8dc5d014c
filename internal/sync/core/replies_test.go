package core_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
)

// The last slot's reply may be word of this device's removal.
func TestAReplyThatComesTwiceCrowdsOutNoOther(t *testing.T) {
	r, d := newRig(t, 2)
	b := newSharedBox(r, d[0], d[1]).readers
	first, last := b.FetchReply(exchange.Answer{}, wire.SlotID{1}), b.FetchReply(exchange.Answer{}, wire.SlotID{2})
	for range 2 {
		b.TakeReply(&wire.Range{Slot: first.Slot, Part: first.Part})
	}
	if !b.TakeReply(&wire.Range{Slot: last.Slot, Part: last.Part}) {
		t.Fatal("the last reply is dropped")
	}
	if b.AwaitsReply() {
		t.Fatal("it awaits a reply that has come")
	}
}
