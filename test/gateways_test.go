package keystead_test

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/lab/liar"
)

// gatewayPool is a community whose relays are gateways. Each has a WebSocket, and can be made to lie.
type gatewayPool struct {
	*community
	mu    sync.Mutex
	liars map[wire.Key]*liar.Server
}

func newGatewayPool(t *testing.T, relays, mailboxes int, allow ...netip.Prefix) *gatewayPool {
	p := &gatewayPool{community: newCommunity(t, 0, mailboxes), liars: map[wire.Key]*liar.Server{}}
	p.edition.Refresh = 8 * time.Minute
	p.publish()
	for i := range relays {
		var (
			s   wire.Server
			srv *server.Server
		)
		web := &http.Transport{DialContext: p.network().Dial, TLSClientConfig: p.site.Client().Transport.(*http.Transport).TLSClientConfig, DisableKeepAlives: true}
		s = p.run(&volunteer{options: servercmd.Options{
			Role: wire.Relay, Dir: p.TempDir(), Listen: "127.0.0.1:0", Operator: fmt.Sprint("operator", i), Serving: func(s *server.Server) { srv = s },
			Follow: fmt.Sprintf("%s#%x", p.site.URL, p.edition.Publisher), Web: web, GatewayAllow: allow,
			Intercept: func(c server.Client) server.Interceptor { return &gatewayLies{pool: p, relay: &s, client: c} },
		}})
		site := p.website(func(w http.ResponseWriter, r *http.Request) { srv.WebSocket(nil).ServeHTTP(w, r) })
		site.Start()
		s.Also = "ws://" + site.Listener.Addr().String()
		p.edition.Relays = append(p.edition.Relays, s)
		p.edition.SetTraits(wire.Relay, s.Key, serverlist.Traits{Can: []string{serverlist.Editions, serverlist.Gateway}})
	}
	p.spread()
	p.list = p.edition.Marshal()
	return p
}

var loopback = netip.MustParsePrefix("127.0.0.0/8")

// gatewayLies shows a relay's liar only what the gateway returns.
type gatewayLies struct {
	pool   *gatewayPool
	relay  *wire.Server
	client server.Client
}

func (*gatewayLies) Inbound(m wire.Message) wire.Message { return m }
func (*gatewayLies) Closed()                             {}

func (g *gatewayLies) Outbound(m wire.Message) wire.Message {
	if _, forwarded := m.(*wire.Forwarded); !forwarded {
		return m
	}
	g.pool.mu.Lock()
	lying := g.pool.liars[g.relay.Key]
	g.pool.mu.Unlock()
	if lying == nil {
		return m
	}
	for _, d := range lying.Outbound(time.Now(), liar.Conn{Channel: g.client.Channel()}, m) {
		time.AfterFunc(time.Until(d.At), func() { g.client.Send(d.Message) })
	}
	return nil
}

func (p *gatewayPool) lie(behaviour liar.Behaviour, relays ...wire.Server) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range relays {
		var err error
		p.liars[s.Key], err = liar.NewServer(liar.Config{Role: wire.Relay, Lies: []liar.Lie{{Behaviour: behaviour, From: time.Now(), Until: time.Now().Add(time.Hour)}}})
		p.ok(err)
	}
}

// dials is a device's connections, by address.
type dials struct {
	mu         sync.Mutex
	made, open map[string]int
}

// withoutUDP opens a device again, on a network that has only TCP.
func (p *gatewayPool) withoutUDP(d *device) *dials {
	all := &dials{made: map[string]int{}, open: map[string]int{}}
	add := func(addr string, n int) {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.open[addr] += n
		all.made[addr] += max(n, 0)
	}
	d.dialBy(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := p.dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		add(addr, 1)
		return countedConn{conn, sync.OnceFunc(func() { add(addr, -1) })}, nil
	})
	if d.Vault != nil {
		p.reopen(d)
	}
	return all
}

func (all *dials) to(servers []wire.Server) (made, open int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, s := range servers {
		made, open = made+all.made[s.Addr], open+all.open[s.Addr]
	}
	return made, open
}

// watching returns a laptop that is offline, and a phone without UDP that has been online for a while.
func (p *gatewayPool) watching() (laptop, phone *device, conns *dials) {
	all := p.devices(2)
	p.takeTurns(all...)
	conns = p.withoutUDP(all[1])
	all[1].Connect()
	time.Sleep(2 * time.Minute)
	return all[0], all[1], conns
}

// deposit has a device that reaches no relay leave an edit, and returns how long another takes to show it.
func (p *gatewayPool) deposit(from, to *device, password string) time.Duration {
	p.Helper()
	from.options.Network.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		if slices.ContainsFunc(p.edition.Mailboxes, func(s wire.Server) bool { return s.Addr == addr }) {
			return p.dial(ctx, network, addr)
		}
		return nil, net.ErrClosed
	}
	from.options.Network.DialUDP = from.options.Network.Dial
	p.reopen(from)
	p.set(from, "bank", password)
	began, synced := time.Now(), make(chan struct{})
	go func() {
		defer close(synced)
		_ = from.Sync(p.context(from))
	}()
	p.eventually("the edit", func() bool {
		r, _ := to.Get("bank")
		return r.Fields["password"] == password
	})
	took := time.Since(began)
	<-synced
	return took
}

func TestADeviceWithoutUDPHoldsOnlyItsRelays(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := newGatewayPool(t, 5, 6, loopback)
		laptop, phone, conns := p.watching()
		paths := slices.DeleteFunc(p.status(phone).Paths, func(p keystead.PathInfo) bool { return !p.Up })
		_, relays := conns.to(p.edition.Relays)
		if _, mailboxes := conns.to(p.edition.Mailboxes); len(paths) != 11 || relays != 4 || mailboxes != 0 {
			t.Fatalf("%d paths have %d connections to relays, and %d to mailboxes", len(paths), relays, mailboxes)
		}
		if took := p.deposit(laptop, phone, "by notice"); took > 3*time.Second {
			t.Errorf("a deposit took %v", took)
		}
		p.expectDatagrams(phone, "not used")
		p.quiet(laptop, phone)
	})
}

func TestADeviceWithoutUDPTakesTurnsWithNoDialToAMailbox(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := newGatewayPool(t, 2, 3, loopback)
		all := p.devices(2)
		p.takeTurns(all...)
		all[1].options.Network.TCPOnly = true
		conns := p.withoutUDP(all[1])
		p.leaveEdit(all[0], all[1], "to the phone")
		p.leaveEdit(all[1], all[0], "from the phone")
		if made, _ := conns.to(p.edition.Mailboxes); made != 0 {
			t.Errorf("it dialled mailboxes %d times", made)
		}
	})
}

func TestADeviceUsesGatewaysOnlyWhileItsDatagramsAreBlocked(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := newGatewayPool(t, 2, 3, loopback)
		all := p.devices(2)
		p.takeTurns(all...)
		s := p.watchSockets(all[1])
		s.largest.Store(0)
		all[1].Connect()
		if time.Sleep(2 * time.Minute); s.open.Load() != 2 {
			t.Fatalf("it has %d connections", s.open.Load())
		}
		if took := p.deposit(all[0], all[1], "by gateway"); took > 3*time.Second {
			t.Errorf("a deposit took %v", took)
		}
		s.largest.Store(1500)
		all[1].NetworkChanged()
		time.Sleep(2 * time.Minute)
		p.lie(liar.Withhold, p.edition.Relays...)
		if time.Sleep(time.Minute); s.open.Load() != 2 {
			t.Errorf("it still needs its gateways, and has %d connections", s.open.Load())
		}
	})
}

func TestLyingGatewaysCostOnlyTime(t *testing.T) {
	t.Parallel()
	for _, behaviour := range liar.Behaviours() {
		subtest(t, string(behaviour), func(t *testing.T) {
			p := newGatewayPool(t, 4, 3, loopback)
			laptop, phone, conns := p.watching()
			held := p.ranked(phone, wire.Relay)[:2]
			p.lie(behaviour, held[0])
			if took := p.deposit(laptop, phone, "one lies"); took > 3*time.Second {
				t.Errorf("beside an honest gateway, a deposit took %v", took)
			}
			p.lie(behaviour, held...)
			p.deposit(laptop, phone, "two lie") // which allows it 30 seconds
			p.sync(phone)                       // It holds a mailbox by which a peer has spoken, until it finds that peer gone.
			time.Sleep(2 * time.Minute)
			if _, open := conns.to(p.edition.Mailboxes); open > 0 {
				t.Errorf("it has %d connections to mailboxes, although two gateways are honest", open)
			}
			p.lie(behaviour, p.edition.Relays...)
			p.deposit(laptop, phone, "all lie")
			p.quiet(laptop, phone)
		})
	}
}

func TestADeviceMovesToAnotherGatewayWhenItsRelaysStop(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := newGatewayPool(t, 4, 3, loopback)
		laptop, phone, conns := p.watching()
		before, _ := conns.to(p.edition.Mailboxes)
		p.stop(p.ranked(phone, wire.Relay)[:2])
		time.Sleep(time.Minute)
		if made, _ := conns.to(p.edition.Mailboxes); made != before {
			t.Errorf("it dialled mailboxes %d times", made-before)
		}
		if took := p.deposit(laptop, phone, "by the third"); took > 3*time.Second {
			t.Errorf("a deposit took %v", took)
		}
		p.stop(p.edition.Relays)
		if took := p.deposit(laptop, phone, "by connection"); took > 5*time.Second {
			t.Errorf("with no gateway, a deposit took %v", took)
		}
	})
}

func TestAGatewayThatMayNotSendToAMailboxLeavesItToBeDialled(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := newGatewayPool(t, 2, 3)
		laptop, phone, conns := p.watching()
		if _, open := conns.to(p.edition.Mailboxes); open != 3 {
			t.Errorf("it has %d connections to mailboxes", open)
		}
		if took := p.deposit(laptop, phone, "by connection"); took > 3*time.Second {
			t.Errorf("a deposit took %v", took)
		}
	})
}

func TestABrowserPairsAndFetchesBulkThroughOneRelay(t *testing.T) {
	virtual(t, func(t *testing.T) {
		p := newGatewayPool(t, 1, 3, loopback)
		p.recruit(3, 0)
		p.spread()
		p.list = p.edition.Marshal()
		laptop, phone := p.devices(1)[0], p.blank()
		phone.hooks.CanDial = wire.Server.HasWebSocket
		conns := p.withoutUDP(phone)
		p.pair(laptop, phone, "phone")
		p.converge(laptop, phone)
		phone.Disconnect()
		for i := range 300 {
			p.set(laptop, fmt.Sprint("site", i), fmt.Sprintf("%x", newKey()))
		}
		p.leaveEdit(laptop, phone, "after a backlog")
		if phone.Connect(); slices.ContainsFunc(phone.Doctor(p.context(phone)), func(c keystead.Check) bool { return !c.OK }) {
			t.Errorf("doctor says %+v", phone.Doctor(p.context(phone)))
		}
		if made, _ := conns.to(slices.Concat(p.edition.Mailboxes, p.edition.Relays[1:])); made != 0 {
			t.Errorf("it dialled %v", slices.Collect(maps.Keys(conns.made)))
		}
	})
}
