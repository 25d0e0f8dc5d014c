package paths

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"keystead.example/keystead/internal/host/transport"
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
}

func (w *machineWatcher) add(m *Manager) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.managers) == 0 {
		w.stop = make(chan struct{})
		go w.run(w.stop)
	}
	w.managers[m] = true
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

func (w *machineWatcher) run(stop <-chan struct{}) {
	ticker := time.NewTicker(watchEvery)
	defer ticker.Stop()
	last := look{time.Now(), transport.LocalAddrs()}
	for {
		select {
		case <-stop:
			return
		case <-ticker.C:
		}
		now := look{time.Now(), transport.LocalAddrs()}
		if lost, changed := now.since(last); changed {
			w.mu.Lock()
			managers := slices.Collect(maps.Keys(w.managers))
			w.mu.Unlock()
			for _, m := range managers {
				m.networkChanged(lost)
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
