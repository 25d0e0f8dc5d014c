package mailbox

import (
	"hash/maphash"
	"net/netip"
	"testing"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

func TestAllGatewaysTogetherAddOnlyAFewAddressesBytes(t *testing.T) {
	const daily, size = 200_000, 20_000
	b, held := newTestBoxes(t, &MemStore{}, 0), 0
	a := &allowances{boxes: 1000, bytes: daily, seed: maphash.MakeSeed(), accounts: map[uint16]account{}}
	a.isGateway = func(addr netip.Addr) bool { return addr.As4()[3] < 100 }
	source := func(n int) server.Source { return server.SourceOf(netip.AddrFrom4([4]byte{192, 0, 2, byte(n)})) }
	for n := range 100 {
		for wrote := true; wrote; {
			box := wire.Name{byte(held), byte(held >> 8)}
			r := b.CheckIn(epoch, box, deposit(box, 1, 1, size), a.limit(0, source(n), Ample()))
			if wrote = r.Wrote; wrote {
				a.charge(0, source(n), &r)
				held++
			}
		}
	}
	if held*size < 2*daily || held*size > allGatewaysBytes*daily {
		t.Errorf("they have added %d addresses' allowances", held*size/daily)
	}
	clear(a.accounts) // Another address might share a gateway's by chance.
	if a.limit(0, source(200), Ample()).Parts < daily/2 || a.limit(day, source(0), Ample()).Parts < daily/2 {
		t.Error("another address is held to their cap, or that does not pass")
	}
}
