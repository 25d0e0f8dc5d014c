package mailbox

import (
	"hash/maphash"
	"net/netip"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

func TestAnAddressThatRenewsItsDepositsCannotFillTheStore(t *testing.T) {
	const daily, size = 200_000, 20_000
	for _, every := range []time.Duration{6 * time.Hour, day, 6 * day} {
		b := newTestBoxes(t, &MemStore{}, 0)
		a := &allowances{boxes: 1000, bytes: daily, seed: maphash.MakeSeed(), accounts: map[uint16]account{}}
		source := server.SourceOf(netip.MustParseAddr("127.0.0.1"))
		var now time.Duration
		write := func(n int) bool {
			box := wire.Name{byte(n), byte(n >> 8)}
			r := b.CheckIn(epoch.Add(now), box, deposit(box, 1, uint64(now/time.Hour)+1, size), a.limit(now, source, Ample()))
			if r.Wrote {
				a.charge(now, source, &r)
			}
			return r.Wrote
		}
		held := 0
		for ; now < 30*day; now += 6 * time.Hour {
			before := held
			for write(held) {
				held++
			}
			for n := 0; n < before && now%every == 0; n++ {
				write(n)
			}
		}
		if held*size < daily || held*size > 9*daily {
			t.Errorf("by renewing every %v, an address holds %d days' allowance", every, held*size/daily)
		}
	}
}
