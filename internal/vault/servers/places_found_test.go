package servers

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

// Any past member can have written the backup that such an entry comes from.
func FuzzWhatSweepsHaveFound(f *testing.F) {
	for _, parts := range [][]SealedPart{{{Size: 40 << 10, Have: SealedRange}}, {{Size: 1, Have: 1 << 40}}, {{Size: 1 << 40, Have: 1 << 40}}, {{Size: -1, Have: -1}}} {
		f.Add(format.Encode(&found{Copies: []*Sealed{nil, {Listed: true, Parts: parts}}}))
	}
	f.Add([]byte{0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		got, sent := decodeFound(data), new(found)
		if (data != nil && format.DecodeStored(data, sent) != nil || len(got.Copies) < len(sent.Copies)) && !got.Bound {
			t.Error("something is left out with no doubt")
		}
		for _, s := range got.Copies {
			if entries := len(s.keys()); entries > 1+len(s.Parts)+maxSealedSlot/SealedRange {
				t.Errorf("a copy has %d entries", entries)
			}
		}
	})
}
