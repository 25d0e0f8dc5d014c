package mailbox

import (
	"errors"
	"hash/maphash"
	"net/netip"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/gateway"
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

// The client keeps to what each of a few gateways allows one address.
func TestOneClientLeavesOtherGatewaysRoom(t *testing.T) {
	const used, piece = 8, 1 << 20
	a := &allowances{boxes: 1000, bytes: 1.25 * gateway.DailyBulk, seed: maphash.MakeSeed(), accounts: map[uint16]account{}, isGateway: func(netip.Addr) bool { return true }}
	source := func(n int) server.Source { return server.SourceOf(netip.AddrFrom4([4]byte{192, 0, 2, byte(n)})) }
	for n := range used {
		for sent := 0; sent < gateway.DailyBulk && a.limit(0, source(n), Ample()).Parts >= piece; sent += piece {
			a.charge(0, source(n), &Result{Cost: piece})
		}
	}
	var wrong error
	if a.limit(0, source(used), Ample()).Parts < piece {
		wrong = errors.New("a browser at another gateway has no room for a megabyte")
	}
	knownbug.Shows(t, "one-client-spends-what-all-gateways-may-add", wrong)
}
