package core_test

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
)

func TestAReceiptConvictsAlthoughAKnownOneHasItsSignature(t *testing.T) {
	r, d := newRig(t, 3)
	path, x := newPostbox(d[0]).path, exchange.New(d[0].Replica, rand.Reader)
	receipt := func(a, b uint64) *wire.Receipt {
		marks := []wire.Mark{{Slot: wire.SlotID{1}, Counter: a}, {Slot: wire.SlotID{2}, Counter: b}}
		return &wire.Receipt{Box: path.Channel, Incarnation: wire.Incarnation{1}, Time: 5, Marks: marks}
	}
	ours, ahead, split := receipt(2, 1), receipt(3, 1), receipt(1, 2)
	wire.SignBatch(r.servers[path.Server.Key], []*wire.Receipt{ours, ahead, split})
	d[0].Replica.Boxes.Box(path.Channel).Receipt = format.Receipt{Receipt: *ours}
	for i, theirs := range []*wire.Receipt{ahead, split} {
		_, err := x.TakeReceipt(d[0].Replica.Peers.All()[i], path.Server, nil, format.Receipt{Receipt: *theirs})
		r.ok(err)
		if d[0].flush(); d[0].Replica.Places.Convicted(path.Server.Key) != (theirs == split) {
			t.Fatalf("the verdict after receipt %d is wrong", i)
		}
	}
}
