package direct

import (
	"context"
	"crypto/rand"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/host/direct/reflector"
	"keystead.example/keystead/internal/host/transport"
)

const (
	maxReflectors = 3
	// observeTime bounds the wait for relays' answers, and stragglerTime the wait
	// for the rest once one has come.
	observeTime   = 1200 * time.Millisecond
	stragglerTime = 100 * time.Millisecond
	askEvery      = 400 * time.Millisecond
	// observedFor is well within the 30 s for which common NATs keep an idle UDP mapping.
	observedFor = 10 * time.Second
)

// mirror knows how the socket looks from outside.
type mirror struct {
	stale   atomic.Bool
	pending sync.Map // reflector.ID to chan netip.AddrPort

	turn     chan struct{} // held for a whole observation, so that callers share it
	at       time.Time
	observed []netip.AddrPort
}

func (m *mirror) answered(id reflector.ID, observed netip.AddrPort) {
	entry, _ := m.pending.LoadAndDelete(id)
	if answers, ok := entry.(chan netip.AddrPort); ok {
		answers <- observed // it has room for every request
	}
}

// observe returns the socket's address as each of the relays sees it.
func (e *Endpoint) observe(ctx context.Context, relays []*Relay) []netip.AddrPort {
	m := &e.mirror
	select {
	case m.turn <- struct{}{}:
		defer func() { <-m.turn }()
	case <-ctx.Done():
		return nil
	}
	if !m.stale.Swap(false) && time.Since(m.at) < observedFor {
		return m.observed
	}
	ctx, cancel := context.WithTimeout(ctx, observeTime)
	defer cancel()
	var (
		wg    sync.WaitGroup
		mu    sync.Mutex
		addrs []netip.AddrPort
	)
	for _, r := range reflectors(relays) {
		wg.Go(func() {
			e.ask(ctx, r, func(addr netip.AddrPort) {
				mu.Lock()
				defer mu.Unlock()
				if addrs = append(addrs, addr); len(addrs) == 1 {
					time.AfterFunc(stragglerTime, cancel)
				}
			})
		})
	}
	wg.Wait()
	m.at, m.observed = time.Now(), addrs
	return addrs
}

func reflectors(relays []*Relay) (able []*Relay) {
	for _, r := range relays {
		if r.Reflector != "" && len(able) < maxReflectors {
			able = append(able, r)
		}
	}
	return able
}

// ask repeats its requests to one relay until they are answered or ctx ends.
func (e *Endpoint) ask(ctx context.Context, relay *Relay, answered func(netip.AddrPort)) {
	addrs, _ := transport.LookUp(ctx, relay.Reflector)
	addrs = slices.DeleteFunc(addrs, func(to netip.AddrPort) bool { return relay.PublicOnly && !transport.IsPublic(to) })
	ids, answers := make([]reflector.ID, len(addrs)), make(chan netip.AddrPort, len(addrs))
	for i := range ids {
		_, _ = rand.Read(ids[i][:])
		e.mirror.pending.Store(ids[i], answers)
		defer e.mirror.pending.Delete(ids[i])
	}
	again := time.After(0)
	for left := len(ids); left > 0; {
		select {
		case <-ctx.Done():
			return
		case addr := <-answers:
			answered(addr)
			left--
		case <-again:
			again = time.After(askEvery)
			for i, id := range ids {
				if _, unanswered := e.mirror.pending.Load(id); unanswered {
					e.write(reflector.Request(id), addrs[i])
				}
			}
		}
	}
}

// Reach is what an Endpoint can tell about its own network.
type Reach struct {
	Local      netip.AddrPort   // invalid if there is no socket
	Announced  int              // mDNS packets that could be sent
	Reflectors int              // relays asked for the public address
	Observed   []netip.AddrPort // their distinct answers
}

// Observe tests the network now, and for a while seeks every device.
func (e *Endpoint) Observe(ctx context.Context) (reach Reach) {
	e.mu.Lock()
	s, relays := e.socket.Load(), e.usableRelays()
	e.askedUntil = time.Now().Add(askedFor)
	e.searchAgain()
	e.mu.Unlock()
	if s == nil {
		return reach
	}
	reach.Reflectors = len(reflectors(relays))
	e.mirror.stale.Store(true)
	reach.Local, reach.Announced, reach.Observed = s.local, e.announce(), distinct(e.observe(ctx, relays))
	return reach
}
