package wasmbuild

import (
	"bytes"
	"testing"
)

// The segments are "cd" at 5, "ab" at 1, and "x" over the "d". Another section stands on each side.
const (
	before, after = header + "\x01\x01\x00", "\x00\x02\x01n"
	cut           = before + "\x0b\x15\x03" + "\x00\x41\x05\x0b\x02cd" + "\x00\x41\x01\x0b\x02ab" + "\x00\x41\x06\x0b\x01x" + after
	whole         = before + "\x0b\x0d\x01" + "\x00\x41\x00\x0b\x07\x00ab\x00\x00cx" + after
)

func TestSegmentsAreJoinedInTheirPlaces(t *testing.T) {
	if got, err := joinSegments([]byte(cut)); err != nil || string(got) != whole {
		t.Errorf("%q, %v", got, err)
	}
	for name, module := range map[string]string{
		"cut short":         cut[:len(cut)-1],
		"a passive segment": before + "\x0b\x04\x01\x01\x01x",
		"a count":           before + "\x0c\x01\x00",
	} {
		if _, err := joinSegments([]byte(module)); err == nil {
			t.Error(name, "is taken")
		}
	}
}

func FuzzJoinSegments(f *testing.F) {
	f.Add([]byte(cut))
	f.Fuzz(func(t *testing.T, module []byte) {
		if once, err := joinSegments(module); err == nil {
			if twice, err := joinSegments(once); err != nil || !bytes.Equal(once, twice) {
				t.Errorf("joining again changes it: %v", err)
			}
		}
	})
}
