package paths

import (
	"hash/crc32"
	"net/netip"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/host/sleep"
	"keystead.example/keystead/internal/sync/courier"
)

const (
	watchEvery = 3 * time.Second
	// sleptAfter is how late a look must be to show that the machine slept.
	sleptAfter = 5 * time.Second
)

// watch notices sleep and changed addresses without sending anything, until the Manager stops.
func (m *Manager) watch(last look) {
	for sleep.For(m.ctx, watchEvery) == nil {
		now := m.look()
		if lost, changed := now.since(last); changed {
			m.networkChanged(lost, networkOf(now.addrs))
		}
		last = now
	}
}

func (m *Manager) look() look { return look{time.Now(), m.config.LocalAddrs()} }

// networkOf names a network by the machine's addresses on it. It leaves out the part of IPv6's that changes daily.
func networkOf(addrs []netip.Addr) courier.Network {
	var lasting []string
	for _, addr := range addrs {
		if b := addr.AsSlice(); addr.IsGlobalUnicast() {
			lasting = append(lasting, string(b[:min(len(b), 8)]))
		}
	}
	return courier.Network(crc32.ChecksumIEEE([]byte(strings.Join(slices.Compact(lasting), ""))))
}

type look struct {
	at    time.Time
	addrs []netip.Addr
}

// since compares two looks. It reads both clocks, because on most systems the
// monotonic one stands still during sleep.
func (l look) since(last look) (lost []netip.Addr, changed bool) {
	for _, addr := range last.addrs {
		if !slices.Contains(l.addrs, addr) {
			lost = append(lost, addr)
		}
	}
	gap := max(l.at.Sub(last.at), l.at.Round(0).Sub(last.at.Round(0)))
	return lost, gap > watchEvery+sleptAfter || !slices.Equal(l.addrs, last.addrs)
}
