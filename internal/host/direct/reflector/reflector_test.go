package reflector

import (
	"net/netip"
	"testing"
)

func TestAnswersOnlyWholeRequests(t *testing.T) {
	r, from, b := New(), netip.MustParseAddrPort("192.0.2.1:7"), Request(ID{4})
	answered := r.Answer(b, from)
	if id, observed, ok := ParseAnswer(b); !answered || !ok || id != (ID{4}) || observed != from {
		t.Fatalf("got %v %v", id, observed)
	}
	// An answer draws none, or two relays could be set answering each other.
	for _, packet := range [][]byte{Request(ID{1})[:size-1], append(Request(ID{2}), 0), b} {
		if r.Answer(packet, from) {
			t.Errorf("answered %x", packet)
		}
	}
}
