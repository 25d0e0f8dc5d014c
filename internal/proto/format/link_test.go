package format_test

import (
	"bytes"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

func FuzzUnpackLinks(f *testing.F) {
	author := format.DeviceID{1}
	first := format.NewLink(author, format.Imprint{9}, nil)
	left := format.NewLink(author, format.Imprint{9, 1}, []format.Ref{first.Ref})
	right := format.NewLink(author, format.Imprint{9, 2}, []format.Ref{first.Ref})
	if left.Compare(right.Ref) > 0 {
		left, right = right, left
	}
	merge := format.NewLink(author, format.Imprint{9}, []format.Ref{left.Ref, right.Ref})
	for _, links := range [][]format.Link{{first}, {left, right}, {first, left, right, merge}} {
		data := format.PackLinks(links)
		if got, err := format.UnpackLinks(data); err != nil || got[len(got)-1].Ref != links[len(links)-1].Ref {
			f.Fatalf("%d links do not come back: %v", len(links), err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if links, err := format.UnpackLinks(data); err == nil && !bytes.Equal(format.PackLinks(links), data) {
			t.Fatal("the same links have two encodings")
		}
	})
}
