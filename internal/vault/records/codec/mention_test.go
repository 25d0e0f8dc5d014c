package codec

import (
	"slices"
	"testing"
)

func FuzzMentions(f *testing.F) {
	f.Add("")
	f.Add("twenty bytes of an IDand a mask, with a ragged end")
	f.Add(string(make([]byte, 2*MaxValue)))
	f.Fuzz(func(t *testing.T, value string) {
		again := ""
		for _, c := range MentionCells(KeyPutBack, slices.Collect(Cell{Value: value}.Mentions())) {
			if again += c.Value; !c.Valid() {
				t.Fatalf("a write of %d bytes is invalid", len(c.Value))
			}
		}
		if want := value[:len(value)-len(value)%mentionSize]; again != want {
			t.Fatalf("%x is encoded again as %x", want, again)
		}
	})
}
