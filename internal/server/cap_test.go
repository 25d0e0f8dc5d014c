package server

import (
	"errors"
	"log/slog"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/server/monthly"
	"keystead.example/keystead/internal/server/share"
)

func TestOneAddressCannotUseUpAPublicServersMonth(t *testing.T) {
	const limit, piece = 400 << 20, 1 << 20
	for name, c := range map[string]struct {
		Config
		rationed bool
	}{
		"on a published list": {Config{Public: true}, true},
		"with a token":        {Config{Public: true, Access: Access{Tokens: []string{"private"}}}, false},
		"a household's":       {Config{}, false},
	} {
		month := must(monthly.Open(monthly.Config{Cap: limit, FirstDay: 1, File: filepath.Join(t.TempDir(), "count"), Now: time.Now, Logger: slog.New(slog.DiscardHandler)}))
		c.Key, c.Month = testKey, month
		s := must(New(c.Config))
		t.Cleanup(func() { _, _ = s.Close(), month.Close() })
		sent, greedy := 0, share.Payer{Addr: netip.MustParseAddr("192.0.2.1")}
		for now := time.Duration(0); sent < limit && !s.traffic.Spend(now, greedy, piece); now += time.Second {
			sent += piece
		}
		if c.rationed && (sent < limit/4 || sent > limit/3) || !c.rationed && sent < limit {
			t.Errorf("%s: an address was slowed after %d MiB", name, sent>>20)
		}
	}
}

// A list that is kept by hand need not be published, so its servers may have nothing to follow.
func TestOneAddressCannotUseUpTheMonthOfACrowd(t *testing.T) {
	const limit, piece = 400 << 20, 1 << 20
	month := must(monthly.Open(monthly.Config{Cap: limit, FirstDay: 1, File: filepath.Join(t.TempDir(), "count"), Now: time.Now, Logger: slog.New(slog.DiscardHandler)}))
	s := must(New(Config{Key: testKey, Month: month}))
	t.Cleanup(func() { _, _ = s.Close(), month.Close() })
	for i := range 1000 { // No household has so many sites.
		s.traffic.Spend(0, share.Payer{Addr: netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, byte(i >> 8), byte(i)})}, 100)
	}
	sent, greedy := 0, share.Payer{Addr: netip.MustParseAddr("192.0.2.1")}
	for now := time.Second; sent < limit && !s.traffic.Spend(now, greedy, piece); now += time.Second {
		sent += piece
	}
	var wrong error
	if sent >= limit {
		wrong = errors.New("one address of a thousand has had the whole cap at full speed")
	}
	knownbug.Shows(t, "one-address-uses-up-a-month-or-a-small-disk", wrong)
}
