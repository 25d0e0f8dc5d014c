package udpserver

import (
	"net/netip"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

func behindCarrier(n int) Addr {
	return Addr{Remote: netip.AddrPortFrom(home(0).Remote.Addr(), uint16(1+n))}
}

func vault(n int) wire.Name { return wire.Name{byte(n), byte(n >> 8), 1} }

func TestAGreedyVaultLosesOnlyItsOwnDatagrams(t *testing.T) {
	const rate, seconds = 400, 20
	r := newRig()
	r.config.AddrDatagramRate = rate
	greedy, honest, answered := r.device(behindCarrier(0), vault(0)), r.device(behindCarrier(1), vault(1)), 0
	for i := range seconds * 1000 {
		if r.pass(time.Millisecond); greedy.ping().Answer != nil {
			answered++
		}
		if i%497 == 0 && honest.ping().Answer == nil {
			t.Fatalf("its neighbour had no answer after %d ms", i)
		}
	}
	if most := rate * (seconds + int(burst/time.Second)) / 2; answered > most || answered < most*9/10 {
		t.Errorf("it had %d answers, where the rate allows %d", answered, most)
	}
}

func TestTenThousandDevicesBehindOneAddressWakeAtOnce(t *testing.T) {
	r := newRig()
	r.config.AddrDatagramRate = 4000
	for i := range 10_000 {
		d := r.device(behindCarrier(i), vault(i))
		if d.serve(d.begin(&wire.ReadBox{}, 0), tenEdits).Answer == nil || d.ping().Answer == nil {
			t.Fatalf("device %d had no answer", i)
		}
	}
}

func TestAFullTableTakesALeaseFromItsLargestUser(t *testing.T) {
	ofOneSite := func(n int) Addr {
		return Addr{Remote: netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, 6: byte(n >> 8), byte(n)}), 1)}
	}
	for name, c := range map[string]struct {
		at   func(int) Addr
		want int
	}{"an address": {behindCarrier, 100}, "an IPv6 site": {ofOneSite, 100}, "households": {home, 0}} {
		r, got := newRig(), 0
		r.config.Leases = 1000
		for i := range r.config.Leases {
			r.device(c.at(i), vault(i)).ping()
		}
		for i := range 100 {
			if r.device(home(5000+i), vault(5000+i)).ping().Answer != nil {
				got++
			}
		}
		if got != c.want || r.Leases() != r.config.Leases {
			t.Errorf("beside %s, %d newcomers got one of %d leases", name, got, r.Leases())
		}
	}
}
