package pairing

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestPartsInAnyOrderAndRepeatedGiveEachEnvelopeOnceInTurn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var envelopes, got [][]byte
		for i, size := range rapid.SliceOfN(rapid.IntRange(1, 3*partSize), 1, 4).Draw(t, "sizes") {
			envelopes = append(envelopes, bytes.Repeat([]byte{byte(i), 1, 2}, size)[:size])
		}
		parts, counts := Cut(envelopes)
		a, awaited := Assemble(counts), 0
		for _, p := range rapid.Permutation(slices.Concat(parts, parts, []*Part{{Envelope: 9, Data: []byte{1}}, {Index: 9, Data: []byte{1}}, {}})).Draw(t, "order") {
			whole, ok := a.Add(p)
			if got = append(got, whole...); ok {
				awaited++
			}
		}
		if !a.Done() || awaited != len(parts) || !slices.EqualFunc(got, envelopes, bytes.Equal) {
			t.Fatalf("%d of %d parts gave %d of %d envelopes", awaited, len(parts), len(got), len(envelopes))
		}
	})
}

func TestNoMoreThanAHeadStartIsAwaited(t *testing.T) {
	if !Assemble([]uint16{MaxParts, 1}).Done() || !Assemble([]uint16{0}).Done() || Assemble([]uint16{MaxParts}).Done() {
		t.Fatal("the limit does not hold")
	}
}
