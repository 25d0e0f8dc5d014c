package mailbox

import (
	"sync"
	"time"
)

const (
	// damageMemory is how long a key counts as damaged without being read again.
	damageMemory = 10 * time.Minute
	maxDamaged   = 4096
)

// damagedKeys remembers the reads that met a bad checksum. Pebble spends tens of
// milliseconds on each, looking for a flipped bit, and the box's devices keep asking.
type damagedKeys struct {
	mu    sync.Mutex
	keys  map[string]bool
	since time.Time
}

func (d *damagedKeys) has(key []byte) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.keys != nil && time.Since(d.since) > damageMemory {
		d.keys = nil
	}
	return d.keys[string(key)]
}

func (d *damagedKeys) add(key []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.keys == nil {
		d.keys, d.since = map[string]bool{}, time.Now()
	}
	if len(d.keys) < maxDamaged {
		d.keys[string(key)] = true
	}
}

func (d *damagedKeys) replaced(writes []Write) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, w := range writes {
		delete(d.keys, string(w.Key))
	}
}
