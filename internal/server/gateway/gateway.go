// Package gateway lets a relay pass sealed datagrams, and browsers' pinned TLS, on to the other servers of its list.
// It can read neither. It is no open proxy: it sends only to a public address that has proved a listed key.
// docs/spec/gateways.md gives the rules, and journal/gateways.md the reasons.
package gateway

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/share"
)

// Limits on clients. A server counts all of them as one, so the gateway must keep each from using up what that allows.
const (
	// AddressRate is the datagrams a second that one address has forwarded, a quarter of what a server takes from it directly.
	AddressRate, burst = 1000, 5 * time.Second
	// datagramCost is the ledger's units for one, and tunnelCost those for a handshake.
	datagramCost, tunnelCost = 1000, 16 * datagramCost
	// DailyBulk is the bytes that one address may send to mailboxes, in full datagrams and through tunnels.
	DailyBulk, day = 1 << 30, 24 * time.Hour
	// credit is what a flow is passed back after each of its datagrams: several answers, and all that a lease gets unasked.
	credit = 64 << 10
)

var (
	// ErrRefused says that a server is not on the list, or has no address that may be sent to.
	ErrRefused = errors.New("the gateway does not serve that server")
	// ErrLimited says that the client's address has used up its allowance.
	ErrLimited  = errors.New("this address has sent too much through the gateway")
	errUnproved = errors.New("the server has not proved its key")
)

// Config sets up a Gateway. All but Allowed is required.
type Config struct {
	Dir     string
	List    func() *serverlist.List // the latest edition, or nil. It must not block
	Allowed []netip.Prefix          // ranges that may be sent to although they are not public
	Port    udpport.Port            // which the gateway closes
	LookUp  func(ctx context.Context, hostPort string) ([]netip.AddrPort, error)
	Dial    func(ctx context.Context, network, addr string) (net.Conn, error) // It is given no names
	// Count is told the size of each datagram at the port, and may forbid it.
	Count  func(size int) bool
	Logger *slog.Logger
}

// Counts says what has become of datagrams.
type Counts struct{ Sent, Returned, Refused, Unproved, Limited, Stray uint64 }

// Gateway is safe for concurrent use.
type Gateway struct {
	config      Config
	ctx         context.Context
	stop        context.CancelFunc
	workers     sync.WaitGroup
	started     time.Time
	seed        maphash.Seed
	rates, bulk *share.Ledger
	warning     rate.Sometimes
	saving      sync.Mutex

	mu         sync.Mutex
	counts     Counts
	list       *serverlist.List
	reviewedAt time.Time
	targets    map[wire.Target]*target
	flows      map[datagram.Tag]*flow
	buf        [datagram.TagOverhead + datagram.MaxSize]byte
}

// Client is one connection to the relay. Its exported fields are set before it is used.
type Client struct {
	Payer share.Payer
	// Return must not block, or keep the messages.
	Return func([]wire.Forwarded)

	flows []*flow
	gathering
}

type flow struct {
	client *Client
	target *target
	tag    datagram.Tag
	credit int32
	number uint8
}

// New returns a Gateway that serves until Close.
func New(config Config) *Gateway {
	g := &Gateway{
		config: config, started: time.Now(), seed: maphash.MakeSeed(), warning: rate.Sometimes{Interval: time.Minute},
		targets: map[wire.Target]*target{}, flows: map[datagram.Tag]*flow{},
	}
	secret := maphash.String(g.seed, "")
	g.rates = share.New(share.Config{AddressRate: AddressRate * datagramCost, Burst: burst, Seed: secret})
	g.bulk = share.New(share.Config{AddressRate: DailyBulk / int64(day/time.Second), Burst: day, Seed: secret})
	g.ctx, g.stop = context.WithCancel(context.Background())
	g.load()
	g.Review()
	g.workers.Go(func() { config.Port.Serve(reader{g}) })
	return g
}

// Close waits for the gateway's own work. Tunnels are their callers' to close.
func (g *Gateway) Close() error {
	g.mu.Lock()
	g.stop()
	g.mu.Unlock()
	err := g.config.Port.Close()
	g.workers.Wait()
	return err
}

// Stats returns the counts, and how many flows there are.
func (g *Gateway) Stats() (counts Counts, flows int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.counts, len(g.flows)
}

// spend counts units for a payer, unless he is over his rate.
func (g *Gateway) spend(l *share.Ledger, p share.Payer, units int) bool {
	now := time.Since(g.started)
	if l.Refuses(now, p) {
		return false
	}
	l.Spend(now, p, units)
	return true
}

// spendBulk counts by address alone, since each vault that a client makes up would have a grace of its own.
func (g *Gateway) spendBulk(from netip.Addr, to wire.Target, size int) bool {
	return to.Role != wire.Mailbox || g.spend(g.bulk, share.Payer{Addr: from}, size)
}

// Forward sends a client's datagram on, or drops it. It returns false if it will not send to that server at all.
func (g *Gateway) Forward(c *Client, m *wire.Forward) (served bool) {
	within := g.spend(g.rates, c.Payer, datagramCost) && (len(m.Data) < datagram.MaxSize || g.spendBulk(c.Payer.Addr, m.To, len(m.Data)))
	now := time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	if !within {
		g.counts.Limited++
		return true
	}
	t := g.find(m.To, now)
	if t == nil || t.forbidden && !t.usable(now) {
		g.counts.Refused++
		return false
	}
	f := g.flowOf(c, m, t)
	if f.credit = credit; datagram.TypeOf(m.Data) == datagram.TypeUp {
		c.asks++
	}
	switch {
	case t.usable(now):
		g.send(t, datagram.AppendTagged(g.buf[:0], datagram.TypeFromGateway, f.tag, m.Data), now)
	case t.proving != nil && len(t.waiting) < maxWaiting:
		t.waiting = append(t.waiting, datagram.AppendTagged(nil, datagram.TypeFromGateway, f.tag, m.Data))
	default:
		g.counts.Unproved++
	}
	return true
}

// flowOf needs g.mu.
func (g *Gateway) flowOf(c *Client, m *wire.Forward, t *target) *flow {
	var f *flow
	for _, known := range c.flows {
		if known.number == m.Flow {
			f = known
		}
	}
	if f == nil {
		f = &flow{client: c, number: m.Flow}
		c.flows = append(c.flows, f)
	}
	if f.target != t {
		// The share differs from server to server, so that none learns an address by it, and no two can match their clients.
		type sharer struct {
			site datagram.Network
			to   wire.Target
		}
		delete(g.flows, f.tag)
		binary.BigEndian.PutUint64(f.tag[:], maphash.Comparable(g.seed, sharer{share.SiteOf(c.Payer.Addr), m.To}))
		datagram.Fill(rand.Reader, f.tag[datagram.ShareSize:])
		f.target, g.flows[f.tag] = t, f
	}
	return f
}

// send needs g.mu.
func (g *Gateway) send(t *target, tagged []byte, now time.Time) {
	if g.ctx.Err() != nil || !g.config.Count(len(tagged)) {
		return
	}
	if g.counts.Sent++; t.unheard.IsZero() {
		t.unheard = now
	}
	g.config.Port.Send(udpport.Addr{Remote: t.addr}, tagged)
}

// Leave forgets a client's flows.
func (g *Gateway) Leave(c *Client) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, f := range c.flows {
		delete(g.flows, f.tag)
	}
	c.flows = nil
}
