package booth

import (
	"net/netip"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
)

// burst is how far ahead of its rate an address may run, so that a carrier's devices can all return at once.
const burst = 5 * time.Second

// rates holds, by a keyed hash of an address, when its traffic so far is paid off. Forged sources cannot make it grow.
// What is not proved counts apart, so that they cannot use up the share of an address's true holder either.
type rates struct {
	seed   uint64
	paidAt *accounts // nil until it is needed
}

const accountBits = 14

type accounts [1 << accountBits]struct{ proved, unproved time.Duration }

// of returns nil for loopback, which has no limits.
func (r *rates) of(addr netip.Addr, proved bool) *time.Duration {
	if addr.IsLoopback() {
		return nil
	}
	if r.paidAt == nil {
		r.paidAt = new(accounts)
	}
	account := &r.paidAt[uint64(datagram.NetworkOf(addr))*r.seed>>(64-accountBits)]
	if proved {
		return &account.proved
	}
	return &account.unproved
}

func (b *Booth) overRate(a Addr, proved bool) bool {
	paidAt := b.rates.of(a.Remote.Addr(), proved)
	if paidAt == nil || *paidAt-b.now < burst {
		return false
	}
	b.Counts.Limited++
	return true
}

func (b *Booth) charge(addr netip.Addr, proved bool, size int) {
	if paidAt := b.rates.of(addr, proved); paidAt != nil {
		asBytes := time.Duration(size) * time.Second / time.Duration(b.config.AddrByteRate)
		*paidAt = max(*paidAt, b.now) + max(asBytes, time.Second/time.Duration(b.config.AddrDatagramRate))
	}
}

// Spend counts the work of a request against its source's rate, as if that many more bytes had come.
func (b *Booth) Spend(r *Request, bytes int) {
	b.charge(r.from.Remote.Addr(), !r.reply.Unproved, bytes)
}
