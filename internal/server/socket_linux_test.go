package server

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestRecordCursorStopsAtEveryBoundary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var stream []byte
		var ends []int
		for _, size := range rapid.SliceOfN(rapid.IntRange(0, 600), 1, 8).Draw(t, "sizes") {
			stream = append(append(stream, 23, 3, 3, byte(size>>8), byte(size)), make([]byte, size)...)
			ends = append(ends, len(stream))
		}
		var r recordCursor
		for at := 0; at < len(stream); {
			offered := rapid.IntRange(1, len(stream)-at).Draw(t, "offered")
			i, _ := slices.BinarySearch(ends, at+1)
			n := len(r.advance(stream[at : at+offered]))
			if want := min(offered, ends[i]-at); n != want {
				t.Fatalf("at %d: took %d bytes, want %d", at, n, want)
			}
			at += n
		}
	})
}
