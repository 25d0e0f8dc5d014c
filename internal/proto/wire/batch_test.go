package wire

import (
	"encoding/hex"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/signature"
)

func signedBatch(n int) (batch []*Receipt) {
	for i := range n {
		batch = append(batch, receiptAt(5, uint64(i), Nonce{1}))
	}
	SignBatch(mailboxKey, batch)
	return batch
}

func TestABatchOfAnySizeVerifiesWithFewSignatures(t *testing.T) {
	for n := range 2*MaxBatch + 2 {
		sigs, leaves := map[[64]byte]bool{}, map[[32]byte]bool{}
		for i, r := range signedBatch(n) {
			if sigs[r.Sig], leaves[r.Leaf()] = true, true; !r.Verify(mailboxID) {
				t.Fatalf("receipt %d of %d does not verify", i, n)
			}
		}
		if len(sigs) != (n+MaxBatch-1)/MaxBatch || len(leaves) != n {
			t.Errorf("%d receipts have %d signatures and %d names", n, len(sigs), len(leaves))
		}
	}
	r := signedBatch(3)[1]
	if SignBatch(mailboxKey, []*Receipt{r}); r.Path != nil || r.Sig != receiptAt(5, 1, Nonce{1}).Sig {
		t.Error("a receipt that is alone is not a plain one")
	}
}

// These were worked out from docs/spec/datagrams.md, with Python's hashlib and OpenSSL.
func TestBatchVector(t *testing.T) {
	r := signedBatch(3)[2]
	leaf, root := r.Leaf(), r.root()
	for want, got := range map[string][]byte{
		"2b74353f2e1b932a27095f41591ce2355f7b7056c2526a2d0f33b3b1388270ea": leaf[:],
		"0000000000000000000000000000000000000000000000000000000000000000": r.Path[0][:],
		"467e273fc2a36d4d3a7acb8925df555ea2cf3dd8401ba2b4e88941cfcc8f6aaa": r.Path[1][:],
		"a1d12475803f7d705c17a3e65dd2cd3371428cebf41f462bab39f62a67792382": root[:],
		"fd43fcb27910dc29c4f5fbe381b89e4d733ccc44493f3c8d947f32df639e910c": r.Sig[:32],
		"180b10159d0c171dc3145efdce1965d58fc39837d69c19cf427cf32346246e0b": r.Sig[32:],
	} {
		if hex.EncodeToString(got) != want {
			t.Errorf("got %x, want %s", got, want)
		}
	}
}

// A liar would otherwise give out receipts that a stricter reader refuses as proof.
func TestTheMailboxCannotSignItsWayPastTheFormOfABatch(t *testing.T) {
	for name, spoil := range map[string]func(*Receipt){
		"too deep":             func(r *Receipt) { r.Path = make([][32]byte, MaxDepth+1) },
		"a spare bit of index": func(r *Receipt) { r.Index |= 4 },
		"an index and no path": func(r *Receipt) { r.Path = nil },
		"unsorted marks":       func(r *Receipt) { r.Marks = []Mark{{Slot: SlotID{2}}, {Slot: SlotID{1}}} },
		"no incarnation":       func(r *Receipt) { r.Incarnation = Incarnation{} },
	} {
		r := signedBatch(3)[1]
		spoil(r)
		if r.Sig = signature.Make(mailboxKey, r.signed()); r.Verify(mailboxID) {
			t.Errorf("%s: it verifies", name)
		}
	}
}

func FuzzOnlyWhatWasSignedVerifies(f *testing.F) {
	batch := signedBatch(5)
	for i, r := range batch {
		path := slices.Concat(r.Path[0][:], r.Path[1][:], r.Path[2][:])
		f.Add(uint64(i), r.Index, path)
		f.Add(uint64(i+1), r.Index, path)
		f.Add(uint64(i), r.Index^1, path)
		f.Add(uint64(i), r.Index>>1, path[32:])
	}
	f.Fuzz(func(t *testing.T, counter uint64, index uint8, path []byte) {
		r := *batch[0]
		r.Marks, r.Index, r.Path = []Mark{{Counter: counter}}, index, nil
		for ; len(path) >= 32; path = path[32:] {
			r.Path = append(r.Path, [32]byte(path))
		}
		signed := int(index) < len(batch) && counter == uint64(index) && slices.Equal(r.Path, batch[index].Path)
		if r.Verify(mailboxID) != signed {
			t.Fatalf("signed: %t, but Verify disagrees", signed)
		}
	})
}
