package paths

import (
	"hash/crc32"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/sync/courier"
)

const (
	watchEvery = 3 * time.Second
	// sleptAfter is how late a look must be to show that the machine slept.
	sleptAfter = 5 * time.Second
)

// watcher serves every Manager in the process, since they share the machine.
var watcher = machineWatcher{managers: map[*Manager]bool{}}

// machineWatcher notices sleep and changed addresses without sending anything.
type machineWatcher struct {
	mu       sync.Mutex
	managers map[*Manager]bool
	stop     chan struct{}
	network  courier.Network
}

// add returns the network that the machine is on.
func (w *machineWatcher) add(m *Manager) courier.Network {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.managers) == 0 {
		first := look{time.Now(), transport.LocalAddrs()}
		w.stop, w.network = make(chan struct{}), networkOf(first.addrs)
		go w.run(w.stop, first)
	}
	w.managers[m] = true
	return w.network
}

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

func (w *machineWatcher) remove(m *Manager) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.managers[m] {
		if delete(w.managers, m); len(w.managers) == 0 {
			close(w.stop)
		}
	}
}

func (w *machineWatcher) run(stop <-chan struct{}, last look) {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	for {
		select {
		case <-stop:
			return
		case <-ticker.C:
		}
		now := look{time.Now(), transport.LocalAddrs()}
		if lost, changed := now.since(last); changed {
			w.mu.Lock()
			managers, network := slices.Collect(maps.Keys(w.managers)), networkOf(now.addrs)
			w.network = network
			w.mu.Unlock()
			for _, m := range managers {
				m.networkChanged(lost, network)
			}
		}
		last = now
	}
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
