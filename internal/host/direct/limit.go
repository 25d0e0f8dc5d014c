package direct

import (
	"hash/maphash"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// What knocks, announcements and handshakes may cost. Anyone who has overheard one can repeat it, so an
// address gets only a part of the whole.
const (
	knockRate, knockBurst   = 100, 500
	sourceRate, sourceBurst = 25, 250
)

// knockLimit has a fixed number of accounts, which addresses share by a secret hash.
type knockLimit struct {
	all  *rate.Limiter
	seed maphash.Seed

	mu      sync.Mutex
	sources map[uint8]*rate.Limiter
}

func newKnockLimit() *knockLimit {
	return &knockLimit{all: rate.NewLimiter(knockRate, knockBurst), seed: maphash.MakeSeed(), sources: map[uint8]*rate.Limiter{}}
}

func (l *knockLimit) allow(now time.Time, from netip.AddrPort, cost int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	id := uint8(maphash.Comparable(l.seed, from.Addr().Unmap()))
	if l.sources[id] == nil {
		l.sources[id] = rate.NewLimiter(sourceRate, sourceBurst)
	}
	return l.sources[id].AllowN(now, cost) && l.all.AllowN(now, cost)
}
