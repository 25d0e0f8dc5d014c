package format

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"keystead.example/keystead/internal/proto/wire"
)

// drawReceipt returns a receipt, and the array from which the library makes its encoding.
func drawReceipt(source *rand.ChaCha8) (r Receipt, array any) {
	random := rand.New(source)
	number := func() uint64 { return random.Uint64() >> random.IntN(65) }
	fill := func(fields ...[]byte) {
		for _, field := range fields {
			_, _ = source.Read(field) // It never fails.
		}
	}
	fill(r.Box[:], r.Incarnation[:], r.Follows[:], r.Sig[:])
	undated := undatedArray{Box: r.Box, Incarnation: r.Incarnation, Follows: r.Follows, Sig: r.Sig}
	for range random.IntN(wire.MaxSlots + 1) {
		m := wire.Mark{Counter: number()}
		fill(m.Slot[:], m.Digest[:])
		r.Marks, undated.Marks = append(r.Marks, m), append(undated.Marks, markArray{Slot: m.Slot, Counter: m.Counter, Digest: m.Digest})
	}
	if random.IntN(4) == 0 {
		return r, &undated
	}
	fill(r.Nonce[:])
	r.Time = number()
	dated := receiptArray{Undated: undated, Nonce: r.Nonce, Time: r.Time}
	if held := random.IntN(6); held < 3 {
		r.Probe = &wire.Probe{Salt: [16]byte{1}, Held: [][][64]byte{nil, {}, {r.Sig}}[held]}
		dated.Probe = &probeArray{Salt: r.Probe.Salt, Held: r.Probe.Held}
	}
	siblings := make([][32]byte, random.IntN(wire.MaxDepth+1))
	if len(siblings) == 0 {
		return r, &dated
	}
	fill(siblings[0][:])
	r.Index, r.Path = uint8(random.IntN(wire.MaxBatch)), siblings
	return r, &batchedArray{receiptArray: dated, Index: r.Index, Path: siblings}
}

func TestAReceiptIsWrittenAsTheLibraryWould(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	for range 2000 {
		if r, array := drawReceipt(source); !bytes.Equal(Encode(r), Encode(array)) {
			t.Fatalf("%+v is written as\n%x, and not as\n%x", r, Encode(r), Encode(array))
		}
	}
	for shift := range 64 {
		for _, n := range []uint64{uint64(shift), 1<<shift - 1, 1 << shift} {
			if !bytes.Equal(items{}.number(n), Encode(n)) {
				t.Errorf("%d is written as %x", n, items{}.number(n))
			}
		}
	}
}
