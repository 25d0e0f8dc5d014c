package transport

import (
	"sync"
	"time"
)

// Firefox holds back each WebSocket to an address that has failed, half as long again each time, up to a minute. It forgets an
// address a minute after its delay has passed. So after a few failures a device asks by a plain request whether the server is back.
const (
	// freeFailures bring the delay to 10 s at most.
	freeFailures = 9
	// forgottenAfter ends the asking, since a server of an earlier release gives no answer that a page may read.
	forgottenAfter = 72 * time.Second
)

// redials counts each address's failures as Firefox does. The zero value is ready.
type redials struct {
	mu     sync.Mutex
	failed map[string]failures
}

type failures struct {
	count int
	last  time.Time
}

// recent needs mu.
func (r *redials) recent(address string) int {
	if f := r.failed[address]; time.Since(f.last) < forgottenAfter {
		return f.count
	}
	return 0
}

// mustAsk reports whether another failure would delay the server's return too long.
func (r *redials) mustAsk(address string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.recent(address) >= freeFailures
}

func (r *redials) note(address string, opened bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.failed == nil {
		r.failed = map[string]failures{}
	}
	if r.failed[address] = (failures{r.recent(address) + 1, time.Now()}); opened {
		delete(r.failed, address)
	}
}
