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
	for _, tokens := range [][]string{nil, {"private"}} {
		month := must(monthly.Open(monthly.Config{Cap: limit, FirstDay: 1, File: filepath.Join(t.TempDir(), "count"), Now: time.Now, Logger: slog.New(slog.DiscardHandler)}))
		s := must(New(Config{Key: testKey, Month: month, Access: Access{Tokens: tokens}}))
		t.Cleanup(func() { _, _ = s.Close(), month.Close() })
		sent, greedy := 0, share.Payer{Addr: netip.MustParseAddr("192.0.2.1")}
		for now := time.Duration(0); sent < limit && !s.traffic.Spend(now, greedy, piece); now += time.Second {
			sent += piece
		}
		if tokens != nil {
			if sent < limit {
				t.Errorf("a private server's user was slowed after %d MiB", sent>>20)
			}
			continue
		}
		var wrong error
		if sent >= limit {
			wrong = errors.New("one address got the whole cap at full speed")
		}
		knownbug.Shows(t, "one-address-uses-up-a-month-or-a-small-disk", wrong)
	}
}
