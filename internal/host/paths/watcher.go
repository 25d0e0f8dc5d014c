package paths

import (
	"errors"
	"hash/crc32"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keystead.example/keystead/internal/host/sleep"
	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/sync/delivery"
)

// This file notices sleep and changed addresses, without sending anything, and mends the paths.
// journal/changing-networks.md has the options that were tried.

const (
	// watchEvery is how often the machine is looked at, if nothing prompts a look. A message that ends a silence of lookAfter does.
	watchEvery, lookAfter = 3 * time.Second, time.Second
	// settleFor lets a new address get its route.
	settleFor = 10 * time.Millisecond
	// sleptAfter is how late a look must be to show that the machine slept.
	sleptAfter = 5 * time.Second
	// After a sleep of forgottenAfter, a new connection is sooner had than proof that an old one lives.
	forgottenAfter = time.Minute
	// A few changes are acted on at once, and then one in each of these times, so that a flapping interface causes no storm.
	quickMoves, moveEvery   = 4, watchEvery
	quickAsides, asideEvery = 2, 15 * time.Second
	// Prompted looks are bounded too, since each lists every interface.
	quickLooks, lookEvery = 8, 250 * time.Millisecond
)

var errMoved = errors.New("this device's network changed")

// watcher is what a Manager knows of its machine.
type watcher struct {
	prompt chan struct{}
	sentAt time.Time // guarded by Manager.mu

	looking sync.Mutex // is taken before Manager.mu
	last    look       // has the addresses that were last acted on
	// A move concerns the device's own way out. An aside may be no more than a container's bridge.
	moves, asides *rate.Limiter
}

// startWatching returns the network that the machine is on.
func (m *Manager) startWatching() delivery.Network {
	m.prompt = make(chan struct{}, 1)
	if m.config.LocalAddrs == nil {
		m.config.LocalAddrs = transport.LocalAddrs
		if m.config.Dial == nil { // or else the machine's addresses say little
			m.wg.Go(func() { transport.WatchAddrs(m.ctx, m.lookSoon) })
		}
	}
	m.last = m.look()
	m.moves, m.asides = rate.NewLimiter(rate.Every(moveEvery), quickMoves), rate.NewLimiter(rate.Every(asideEvery), quickAsides)
	return networkOf(m.last.addrs)
}

func (m *Manager) lookSoon() {
	select {
	case m.prompt <- struct{}{}:
	default:
	}
}

// noteSend prompts a look after a silence. Timers stand still during sleep, and not every system tells of a new address. It needs m.mu.
func (m *Manager) noteSend() {
	if sleep.Since(m.sentAt) > lookAfter {
		m.lookSoon()
	}
	m.sentAt = time.Now()
}

// watch runs until the Manager stops.
func (m *Manager) watch() {
	looks := rate.NewLimiter(rate.Every(lookEvery), quickLooks)
	next := time.NewTimer(watchEvery)
	defer next.Stop()
	for ; ; next.Reset(watchEvery) {
		select {
		case <-m.ctx.Done():
			return
		case <-next.C:
		case <-m.prompt:
			if sleep.For(m.ctx, max(settleFor, looks.Reserve().Delay())) != nil {
				return
			}
		}
		m.review(false)
	}
}

// NetworkChanged ends the connections from a lost address, tests the others, and retries every failed dial at once.
func (m *Manager) NetworkChanged() { m.review(true) }

// review looks at the machine, and acts on any change. One that has to wait for its turn is found again by a later
// look, unless it has been undone by then.
func (m *Manager) review(told bool) {
	m.looking.Lock()
	defer m.looking.Unlock()
	now := m.look()
	c := now.since(m.last)
	if m.last.at = now.at; !c.changed && !told {
		return
	}
	moved := told || c.slept || m.concerns(c)
	switch {
	case told || c.slept:
	case moved && !m.moves.Allow(), !moved && !m.asides.Allow():
		return
	}
	m.last = now
	m.direct.NetworkChanged()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return
	}
	if cut := m.mendPaths(c, moved, networkOf(now.addrs)); moved && !told || cut != nil {
		m.wg.Go(func() { m.relocate(cut) })
	}
}

// relocate tells the device of a move once it knows which connections are gone, so that it says nothing into those.
func (m *Manager) relocate(cut Connections) {
	for _, s := range cut {
		for !s.reported.Load() && sleep.For(m.ctx, time.Millisecond) == nil { //nolint:revive // The condition is the work.
		}
	}
	if m.config.Relocated != nil && m.ctx.Err() == nil {
		m.config.Relocated()
	}
}

// concerns reports whether a change has taken an address that is in use, or may end a time without any.
func (m *Manager) concerns(c change) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	working := false
	for _, l := range m.lines {
		if r := m.routes[l.Path]; r != nil && r.session != nil {
			if working = true; c.took(r.session.conn) {
				return true
			}
		} else if s := l.socket; s != nil && s.conn != nil {
			if working = working || l.up; c.took(s.conn) {
				return true
			}
		}
	}
	return !working
}

// mendPaths follows a change, and returns the connections that it has ended. After a move the owner may be
// waiting, so nothing is put off or waited for long. It needs m.mu.
func (m *Manager) mendPaths(c change, moved bool, network delivery.Network) (cut Connections) {
	within := AfterNetworkChange
	if moved {
		within = 0
	}
	m.budget.Renew()
	for _, r := range m.routes {
		r.redial(within)
		switch s := r.session; {
		case s == nil:
			if r.abandon != nil && (moved && len(c.lost) > 0 || sleep.Since(r.dialled) > pingAfter) {
				r.abandon()
			}
		case c.forgotten || c.took(s.conn):
			s.fail(errMoved)
			cut = append(cut, s)
		case moved:
			s.challenge()
		default:
			s.probe()
		}
	}
	for _, l := range m.lines {
		l.closeSocket() // It is bound to the source address that it began with.
	}
	m.delivery.NetworkChanged(network)
	m.step(nil)
	return cut
}

// networkOf names a network by the machine's addresses on it. It leaves out the part of IPv6's that changes daily.
func networkOf(addrs []netip.Addr) delivery.Network {
	var lasting []string
	for _, addr := range addrs {
		if b := addr.AsSlice(); addr.IsGlobalUnicast() {
			lasting = append(lasting, string(b[:min(len(b), 8)]))
		}
	}
	return delivery.Network(crc32.ChecksumIEEE([]byte(strings.Join(slices.Compact(lasting), ""))))
}

type look struct {
	at    time.Time
	addrs []netip.Addr
}

func (m *Manager) look() look { return look{time.Now(), m.config.LocalAddrs()} }

// change is the difference between two looks.
type change struct {
	changed          bool
	slept, forgotten bool // at all, and for so long that no connection is worth testing
	lost             []netip.Addr
}

// since reads both clocks, because on most systems the monotonic one stands still during sleep.
func (l look) since(last look) (c change) {
	for _, addr := range last.addrs {
		if !slices.Contains(l.addrs, addr) {
			c.lost = append(c.lost, addr)
		}
	}
	gap := max(l.at.Sub(last.at), l.at.Round(0).Sub(last.at.Round(0)))
	c.slept, c.forgotten = gap > watchEvery+sleptAfter, gap > forgottenAfter
	c.changed = c.slept || !slices.Equal(l.addrs, last.addrs)
	return c
}

// took reports whether a socket's own address is among the lost.
func (c change) took(conn net.Conn) bool {
	local, ok := conn.LocalAddr().(interface{ AddrPort() netip.AddrPort })
	return ok && slices.Contains(c.lost, local.AddrPort().Addr().Unmap().WithZone(""))
}
