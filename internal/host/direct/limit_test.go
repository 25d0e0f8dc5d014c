package direct

import (
	"net/netip"
	"testing"
	"time"
)

func TestOneAddressCannotUseUpTheKnocks(t *testing.T) {
	limit, now := newKnockLimit(), time.Now()
	for i := range 60_000 {
		now = now.Add(time.Millisecond)
		limit.allow(now, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(i)), 1)
	}
	allowed := 0
	for i := range byte(20) {
		if limit.allow(now, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 1, i}), 1), 5) {
			allowed++
		}
	}
	if allowed < 10 { // One in 256 shares the busy address's account.
		t.Fatalf("after a minute of one address's knocks, %d of 20 others were let in", allowed)
	}
}
