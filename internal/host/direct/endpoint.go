// Package direct links devices over QUIC.
//
// Three things tell an endpoint where another may be: an mDNS announcement, a
// configured address, and an offer through a relay. All three lead to the same
// steps. The endpoint knocks there with a small sealed packet, which also opens
// its NAT; a knock that arrives is answered; the end with the lower node ID
// dials the address that answered first; and both prove, bound to the TLS
// session, that they know a meeting secret.
//
// A link costs about 8 kB, so announcements and offers name the devices with
// which the sender has no need of one.
package direct

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	// maxNodes bounds the links, and the endpoints being knocked at.
	maxNodes = wire.MaxSlots
	// maxSecrets bounds the knocks and names sent at a time.
	maxSecrets = 8
	// searchEvery is how often a device with no relay or a pressing need looks for
	// others, so that two devices meet within 30 s of a network healing.
	searchEvery = 20 * time.Second
	// Otherwise searching is rare.
	relayedSearchEvery = 30 * time.Minute
)

// Config says how an Endpoint may use the network.
type Config struct {
	ListenPacket func(network, addr string) (net.PacketConn, error) // optional
	Logger       *slog.Logger
	Self         Tag
	Listen       string
	Peers        []string
	NoDiscovery  bool
	NoPunching   bool
	// Handle is called in order for each link, and may block.
	Handle func(Event)
}

// Event is a link's start, its end, or a Packet on it.
type Event struct {
	Link     uint64
	Up, Down bool
	Message  wire.Message
}

// Info describes a link or, with Link zero, an address that has none.
type Info struct {
	Link uint64
	Addr string
	Err  error
}

// Endpoint is one device's UDP socket and its links. Only Flush, Wait and
// Observe ever wait.
type Endpoint struct {
	config  Config
	id      nodeID
	ctx     context.Context
	stop    context.CancelFunc
	wg      sync.WaitGroup
	changed chan struct{} // wakes run
	knocks  *knockLimit
	peers   []*peer
	mirror  mirror
	socket  atomic.Pointer[socket] // nil while there is none; set under mu

	mu        sync.Mutex
	keys      []*key
	secrets   [][32]byte // as last given to Meet, also if direct links are off
	started   bool
	err       error // why there is no socket
	links     map[nodeID]*link
	calls     map[nodeID]*call
	dialling  map[nodeID]bool
	barred    map[nodeID]bool
	expected  map[netip.AddrPort]bool // addresses that have knocked
	punch     punchState
	answering bool // an announcement in reply is due

	need       *Need
	askedUntil time.Time
	mending
	cards map[Tag]*card
}

// New returns an Endpoint that opens no socket until Meet.
func New(config Config) *Endpoint {
	e := &Endpoint{
		config: config, id: newNodeID(config.Self), changed: make(chan struct{}, 1), knocks: newKnockLimit(),
		links: map[nodeID]*link{}, calls: map[nodeID]*call{}, dialling: map[nodeID]bool{},
		barred: map[nodeID]bool{}, expected: map[netip.AddrPort]bool{}, cards: map[Tag]*card{},
		mirror: mirror{turn: make(chan struct{}, 1)},
	}
	e.ctx, e.stop = context.WithCancel(context.Background())
	for _, addr := range config.Peers {
		e.peers = append(e.peers, &peer{addr: addr, changed: make(chan struct{}, 1)})
	}
	return e
}

// Enabled reports whether the configuration leaves any way to make a link.
func (e *Endpoint) Enabled() bool { return e.Searches() || e.config.Listen != "" || len(e.peers) > 0 }

// Searches reports whether it leaves any way to find a device, and so whether the Need matters.
func (e *Endpoint) Searches() bool { return !e.config.NoDiscovery || !e.config.NoPunching }

// Meet sets the meeting secrets, and closes the links that rest on any other.
func (e *Endpoint) Meet(secrets ...[32]byte) {
	secrets = secrets[:min(len(secrets), maxSecrets)]
	e.mu.Lock()
	defer e.mu.Unlock()
	e.secrets = slices.Clone(secrets)
	same := slices.EqualFunc(e.keys, secrets, func(k *key, s [32]byte) bool { return k.secret == s })
	if !transport.HasSockets || same || !e.Enabled() || e.ctx.Err() != nil {
		return
	}
	e.keys = make([]*key, len(secrets))
	for i, secret := range secrets {
		e.keys[i] = newKey(secret)
	}
	for _, l := range e.links {
		if !e.holds(l.key) {
			l.close(codeLeaving)
		}
	}
	if !e.started {
		e.started = true
		e.wg.Go(e.keepSocket)
	}
	e.startAfresh()
}

// holds needs e.mu.
func (e *Endpoint) holds(k *key) bool {
	return slices.ContainsFunc(e.keys, func(held *key) bool { return held.secret == k.secret })
}

func (e *Endpoint) currentKeys() []*key {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.keys
}

// NetworkChanged tests every link and looks for peers afresh.
func (e *Endpoint) NetworkChanged() {
	e.mirror.stale.Store(true)
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, l := range e.links {
		l.probe()
	}
	e.movedAt = time.Now()
	e.startAfresh()
}

// startAfresh follows a change of secrets or network. It needs e.mu.
func (e *Endpoint) startAfresh() {
	for _, p := range e.peers {
		if p.node == e.id {
			p.node = nodeID{} // the address may be another device's now
		}
		wake(p.changed)
	}
	e.planCard()
	wake(e.changed)
	e.offerIn(settleTime)
}

// searchAgain needs e.mu.
func (e *Endpoint) searchAgain() {
	wake(e.changed)
	e.offerIn(0)
}

func wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// run searches for as long as the socket works, eagerly after each change.
func (e *Endpoint) run(s *socket) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var searched time.Time
	for round := 0; ; round++ {
		select {
		case <-e.changed: // this round covers it
			round = 0
		default:
		}
		if round == 0 {
			s.discovery.join()
		}
		if e.search(round, searched) {
			searched = time.Now()
			e.announce()
		}
		if round < len(announceGaps) {
			timer.Reset(announceGaps[round])
		} else {
			timer.Reset(searchEvery)
		}
		select {
		case <-s.ctx.Done():
			return
		case <-e.changed:
			round = -1
		case <-timer.C:
		}
	}
}

// search does all of one round but the announcement, and reports whether that is due.
func (e *Endpoint) search(round int, last time.Time) (due bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	switch {
	case round < len(announceGaps):
		if round == 0 {
			e.knockAtCards(true)
		}
		return e.seeking()
	case round == len(announceGaps):
		// The servers have had their turn, so whoever still seeks this device has a reason.
		return true
	}
	relayed := len(e.punch.relays) > 0
	for _, l := range e.links {
		// A device at a configured address may use no server, and know no way back once it has lost the link.
		if !relayed || slices.ContainsFunc(e.peers, func(p *peer) bool { return p.node == l.node }) {
			l.probeIfQuiet()
		}
	}
	if relayed && (e.need == nil || !e.need.Pressing) && time.Since(last) < relayedSearchEvery {
		return false
	}
	e.knockAtCards(false)
	return true
}

func (e *Endpoint) link(number uint64) *link {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, l := range e.links {
		if l.number == number {
			return l
		}
	}
	return nil
}

// Send queues a copy of packet, or drops it if the link is gone.
func (e *Endpoint) Send(link uint64, packet *wire.Packet) {
	if l := e.link(link); l != nil {
		l.send(packet)
	}
}

// Drop closes a link, and ignores the other end for a few seconds.
func (e *Endpoint) Drop(link uint64) {
	l := e.link(link)
	if l == nil {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.barred[l.node] = true
	time.AfterFunc(barTime, func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.barred, l.node)
	})
	l.close(codeFailed)
}

// Info lists the links, the configured peers that have none, and the socket if
// it could not be opened or has failed.
func (e *Endpoint) Info() (all []Info) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.err != nil {
		return []Info{{Addr: e.config.Listen, Err: e.err}}
	}
	for _, l := range e.links {
		all = append(all, Info{Link: l.number, Addr: l.remote().String()})
	}
	for _, p := range e.peers {
		if !e.linked(p.node) {
			all = append(all, Info{Addr: p.addr, Err: p.err})
		}
	}
	return all
}

// linked needs e.mu.
func (e *Endpoint) linked(node nodeID) bool { return e.links[node] != nil || node == e.id }

// Flush delivers what is queued and says goodbye on every link, until ctx ends.
func (e *Endpoint) Flush(ctx context.Context) {
	var wg sync.WaitGroup
	e.mu.Lock()
	e.keys = nil // no new links
	for _, l := range e.links {
		wg.Go(func() { l.finish(ctx) })
	}
	e.mu.Unlock()
	wg.Wait()
}

// Abort closes the socket without a word to anyone.
func (e *Endpoint) Abort() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.stop()
	e.punch.offer.stop()
	e.punch.card.stop()
	if s := e.socket.Load(); s != nil {
		_ = s.Conn.Close() // frees the port before Abort returns
	}
}

// Wait returns, after Abort, once Handle will not be called again.
func (e *Endpoint) Wait() { e.wg.Wait() }
