package codec

import (
	"slices"
	"testing"
)

func FuzzStubs(f *testing.F) {
	f.Add("")
	f.Add("one stuband more, with a ragged end")
	f.Fuzz(func(t *testing.T, value string) {
		want := slices.Compact(slices.Sorted(Cell{Value: value}.Stubs()))
		var again []Stub
		for _, c := range StubCells(want) {
			if again = slices.AppendSeq(again, c.Stubs()); !c.Valid() {
				t.Fatalf("a write of %d bytes is invalid", len(c.Value))
			}
		}
		if !slices.Equal(again, want) {
			t.Fatalf("%x is encoded again as %x", want, again)
		}
	})
}
