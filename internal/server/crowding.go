package server

import (
	"cmp"
	"time"
)

const (
	// sampleSize is how many holders of something that is short are looked at, to find the largest user's.
	// Whoever holds a quarter is among them 99 times in 100, and no order has to be kept for it.
	sampleSize = 16
	// household is the most connections, or handshakes, of an address that never has to make way.
	household = 16
	// maxLeaving bounds the connections that have made way and are not yet closed, which need spare descriptors.
	maxLeaving = 32
	// usualVault is the most connections of a channel that do not suggest dead ones, which a phone leaves at each change of network.
	usualVault = 8
)

// claim is how well a connection deserves its place. The greatest is the weakest.
type claim struct {
	site, address int // their connections
	crowd         int // those of its channel, past usualVault
	silence       time.Duration
}

func (a claim) compare(b claim) int {
	return cmp.Or(a.site-b.site, a.address-b.address, a.crowd-b.crowd, cmp.Compare(a.silence, b.silence))
}

// claim needs the gate's lock.
func (c *conn) claim() claim {
	own := claim{site: c.account.site().conns, address: c.account.conns, silence: c.silence()}
	if c.joined.Load() {
		own.crowd = max(len(c.channel.list())-usualVault, 0)
	}
	return own
}

// sample yields a few of the connections that are not leaving. It needs the lock.
func (g *gate) sample(yield func(*conn) bool) {
	looked := 0
	for c := range g.conns { // in random order
		if looked++; !c.leaving && !yield(c) || looked == sampleSize {
			return
		}
	}
}

// weakest returns the connection that is to make way on a full server, or nil if the newcomer has no better claim.
// It is given the newcomer's accounts, which may be nil, and needs the lock.
func (g *gate) weakest(address, site *account) (weakest *conn) {
	var worst claim
	for c := range g.sample {
		if c.account != nil {
			if own := c.claim(); weakest == nil || own.compare(worst) > 0 {
				weakest, worst = c, own
			}
		}
	}
	exceeds := func(held int, own *account) bool { return held > household && (own == nil || held > own.conns+1) }
	switch {
	case weakest == nil, g.leaving == maxLeaving:
		return nil
	case exceeds(worst.site, site):
		return weakest
	case weakest.account.site() != site:
		return nil
	// Neighbours look alike until Hello. If their address is what fills the server, turning
	// them all away would let one of them keep out the rest, so the quietest makes way.
	case exceeds(worst.address, address), worst.crowd > 0, worst.site > max(len(g.conns)/2, household):
		return weakest
	}
	return nil
}
