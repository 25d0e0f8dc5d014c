package share

import (
	"fmt"
	"math"
	"net/netip"
	"testing"
	"time"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/testrun/property"
)

func payer(addr string, vault int) Payer {
	return Payer{Addr: netip.MustParseAddr(addr), Vault: wire.Name{byte(vault), byte(vault >> 8), byte(vault >> 16)}}
}

// sender spends as fast as it is let.
type sender struct {
	Payer
	size, sent int
	waits      bool
}

func (s *sender) Resume() { s.waits = false }

func run(l *Ledger, period time.Duration, senders []*sender, everySecond func(time.Duration)) {
	for now := time.Duration(0); now < period; now += Tick {
		l.Settle(now)
		for _, s := range senders {
			for !s.waits {
				if s.sent += s.size; l.Spend(now, s.Payer, s.size) {
					s.waits = true
					l.Await(s.Payer, s)
				}
			}
		}
		if now%time.Second == 0 {
			everySecond(now)
		}
	}
}

func TestATransferGetsItsShareAndAPasswordNeverWaits(t *testing.T) {
	testrun.Long(t)
	const rate, period, home = 4 << 20, 5 * time.Minute, "2001:db8:1:1::1"
	for name, c := range map[string]struct {
		config Config
		greedy func(i int) Payer
		share  float64
	}{
		"one vault at the same address":        {Config{AddressRate: rate}, func(int) Payer { return payer(home, 9) }, 1. / 2},
		"many vaults at the same address":      {Config{AddressRate: rate}, func(i int) Payer { return payer(home, 9+i) }, 1. / 101},
		"another address, and no total":        {Config{AddressRate: rate}, func(i int) Payer { return payer("192.0.2.1", i) }, 1},
		"another address":                      {Config{Rate: rate}, func(i int) Payer { return payer("192.0.2.1", i) }, 1. / 2},
		"four other addresses":                 {Config{Rate: rate}, func(i int) Payer { return payer(fmt.Sprint("192.0.2.", i%4), i) }, 1. / 5},
		"a hundred addresses of one site":      {Config{Rate: rate}, func(i int) Payer { return payer(fmt.Sprintf("2001:db8:2:%x::1", i), i) }, 1. / 2},
		"another address of the same site":     {Config{Rate: rate}, func(i int) Payer { return payer("2001:db8:1:2::1", i) }, 1. / 2},
		"a hundred addresses of the same site": {Config{AddressRate: rate}, func(i int) Payer { return payer(fmt.Sprintf("2001:db8:1:%x::1", 2+i), i) }, siteRates / 101.},
		"the address's own rate is lower":      {Config{Rate: rate, AddressRate: rate / 4}, func(i int) Payer { return payer("127.0.0.1", i) }, 1. / 4},
	} {
		c.config.Burst, c.config.Seed = time.Second, 0x9e3779b97f4a7c15
		l, honest := New(c.config), &sender{Payer: payer(home, 1), size: 64 << 10}
		var senders []*sender
		for i := range 100 {
			senders = append(senders, &sender{Payer: c.greedy(i), size: 1 << 20})
		}
		run(l, period, append(senders, honest), func(now time.Duration) {
			if p := payer(home, 2); l.Refuses(now, p) || l.Spend(now, p, 10<<10) {
				t.Fatalf("%s: a password had to wait at %v", name, now)
			}
		})
		if got := float64(honest.sent) / rate / period.Seconds(); math.Abs(got/c.share-1) > 0.1 {
			t.Errorf("%s: a transfer got %.3f of the rate, not %.3f", name, got, c.share)
		}
	}
}

func TestMadeUpVaultsGetAheadOfTheRateOnlyOnce(t *testing.T) {
	const rate, period = 1 << 20, 10 * time.Minute
	for _, size := range []int{4 << 10, 1 << 20} {
		l, sent := New(Config{Rate: rate, Burst: time.Second}), 0
		for i, now := 0, time.Duration(0); now < period; i, now = i+1, now+time.Millisecond {
			if p := payer("192.0.2.1", i); !l.Refuses(now, p) {
				l.Spend(now, p, size)
				sent += size
			}
		}
		if ahead := float64(sent) - rate*period.Seconds(); ahead > MaxDebt+2*rate || len(l.accounts) > MaxDebt/debtorWeight {
			t.Errorf("%.0f bytes ahead, in %d accounts", ahead, len(l.accounts))
		}
		other := payer("192.0.2.2", 0)
		if l.Spend(period, other, 100); l.Refuses(period, other) {
			t.Error("another address is refused")
		}
	}
}

func TestEveryDebtIsPaidAndEveryWaiterResumed(t *testing.T) {
	addresses := []string{"127.0.0.1", "192.0.2.1", "192.0.2.2", "2001:db8::1", "2001:db8:0:1::1"}
	property.Check(t, func(t *rapid.T) {
		rates := rapid.SampledFrom([]int64{0, 10_000, 1 << 20})
		l := New(Config{Rate: rates.Draw(t, "all"), AddressRate: rates.Draw(t, "each"), Burst: time.Second, Seed: rapid.Uint64().Draw(t, "seed")})
		var (
			now     time.Duration
			senders []*sender
		)
		for range rapid.IntRange(1, 40).Draw(t, "steps") {
			now += time.Duration(rapid.IntRange(0, 300).Draw(t, "ms")) * time.Millisecond
			s := &sender{Payer: payer(rapid.SampledFrom(addresses).Draw(t, "address"), rapid.IntRange(0, 2).Draw(t, "vault"))}
			if s.waits = l.Spend(now, s.Payer, rapid.IntRange(0, 1<<20).Draw(t, "size")); s.waits {
				l.Await(s.Payer, s)
			}
			if rapid.Bool().Draw(t, "stays") {
				senders = append(senders, s)
			} else {
				l.Cancel(s.Payer, s)
			}
		}
		if l.Settle(now+2*time.Hour) || len(l.accounts) > 0 || l.root.weight() != 0 {
			t.Fatalf("%d accounts and %d waiters are left", len(l.accounts), l.waiters)
		}
		for _, s := range senders {
			if s.waits {
				t.Fatal("one was not resumed")
			}
		}
	})
}

func TestASiteIsHeldToItsRationAndOthersAreNot(t *testing.T) {
	const ration, rate, period = 10 << 20, 10 << 10, 100 * time.Second
	l := New(Config{AddressRate: 1 << 20, Burst: time.Second, Ration: ration, RationRate: rate, Seed: 0x9e3779b97f4a7c15})
	greedy := []*sender{{Payer: payer("2001:db8:1:1::1", 1), size: 4096}, {Payer: payer("2001:db8:1:2::1", 2), size: 4096}}
	run(l, period, greedy, func(now time.Duration) {
		if l.Spend(now, payer("192.0.2.1", 3), 2*Grace) || l.Spend(now, payer("2001:db8:1:1::1", 4), 1000) {
			t.Fatalf("a stranger's transfer or a neighbour's password waited at %v", now)
		}
	})
	want := ration + rate*int(period/time.Second)
	if sent := greedy[0].sent + greedy[1].sent; sent < want*95/100 || sent > want+4*Grace {
		t.Errorf("the site sent %d bytes, want about %d", sent, want)
	}
}
