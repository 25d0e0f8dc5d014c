package direct

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go"
	"pgregory.net/rapid"

	"keystead.example/keystead/internal/host/direct/reflector"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/testrun/memnet"
	"keystead.example/keystead/internal/testrun/property"
)

// These tests stay on loopback. Multicast and real NATs are in test/natlab.

var secretA, secretB = [32]byte{1}, [32]byte{2}

// cable is a socket that counts what it sends, and can be cut.
type cable struct {
	net.PacketConn
	cut  atomic.Bool
	sent atomic.Int64
}

func (c *cable) WriteTo(p []byte, addr net.Addr) (int, error) {
	if c.cut.Load() {
		return len(p), nil
	}
	c.sent.Add(int64(len(p)))
	return c.PacketConn.WriteTo(p, addr)
}

type node struct {
	*Endpoint
	tb     testing.TB
	cable  *cable
	events chan Event
}

// networks has that of each test on the virtual clock.
var networks sync.Map

// virtual runs a test on the virtual clock, with its loopback in memory, as any must that minds how soon something happens.
func virtual(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		networks.Store(t, new(memnet.Network))
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for connections to end
		test(t)
	})
}

func loopback(tb testing.TB) net.PacketConn {
	listen := net.ListenPacket
	if n, ok := networks.Load(tb); ok {
		listen = n.(*memnet.Network).ListenPacket
	}
	conn, err := listen("udp", "127.0.0.1:0")
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = conn.Close() })
	return conn
}

func start(tb testing.TB, conn net.PacketConn, peers ...net.PacketConn) *node {
	return startAs(tb, Tag{}, conn, peers...)
}

func startAs(tb testing.TB, self Tag, conn net.PacketConn, peers ...net.PacketConn) *node {
	n := &node{tb: tb, cable: &cable{PacketConn: conn}, events: make(chan Event)}
	config := Config{
		Logger: slog.New(slog.DiscardHandler), NoDiscovery: true, Self: self,
		ListenPacket: func(string, string) (net.PacketConn, error) { return n.cable, nil },
		Handle: func(e Event) {
			select {
			case n.events <- e:
			case <-tb.Context().Done():
			}
		},
	}
	for _, p := range peers {
		config.Peers = append(config.Peers, p.LocalAddr().String())
	}
	n.Endpoint = New(config)
	tb.Cleanup(func() { n.Abort(); n.Wait() })
	return n
}

func (n *node) next() Event {
	n.tb.Helper()
	select {
	case e := <-n.events:
		return e
	case <-time.After(15 * time.Second):
		n.tb.Fatal("no event")
		return Event{}
	}
}

func (n *node) up() uint64 {
	n.tb.Helper()
	e := n.next()
	if !e.Up {
		n.tb.Fatalf("want Up, got %+v", e)
	}
	return e.Link
}

func (n *node) down(link uint64) {
	n.tb.Helper()
	if e := n.next(); !e.Down || e.Link != link {
		n.tb.Fatalf("want Down of %d, got %+v", link, e)
	}
}

func (n *node) data() []byte {
	n.tb.Helper()
	e := n.next()
	p, ok := e.Message.(*wire.Packet)
	if !ok {
		n.tb.Fatalf("want a Packet, got %+v", e)
	}
	return p.Data
}

func (n *node) quiet(d time.Duration) {
	n.tb.Helper()
	select {
	case e := <-n.events:
		n.tb.Fatalf("unexpected %+v", e)
	case <-time.After(d):
	}
}

func pair(tb testing.TB) (a, b *node, ab, ba uint64) {
	sa, sb := loopback(tb), loopback(tb)
	a, b = start(tb, sa, sa, sb), start(tb, sb, sa, sb)
	a.Meet(secretA)
	b.Meet(secretB, secretA)
	return a, b, a.up(), b.up()
}

func TestOneLinkThenSilence(t *testing.T) { virtual(t, testOneLinkThenSilence) }

func testOneLinkThenSilence(t *testing.T) {
	a, b, ab, ba := pair(t)
	a.Send(ab, &wire.Packet{Peer: 7, Data: []byte("there")})
	b.Send(ba, &wire.Packet{Data: []byte("back")})
	if got := string(b.data()) + string(a.data()); got != "thereback" {
		t.Fatal(got)
	}
	a.quiet(time.Second)
	sent := a.cable.sent.Load() + b.cable.sent.Load()
	b.quiet(2500 * time.Millisecond)
	if more := a.cable.sent.Load() + b.cable.sent.Load() - sent; more != 0 || len(a.Info()) != 1 {
		t.Errorf("an idle link sent %d bytes; info %v", more, a.Info())
	}
	t.Logf("UDP payload to make a link: %d bytes", sent)
}

func TestOnlyOneEndKnowsTheAddress(t *testing.T) {
	t.Parallel()
	for range 12 { // either end may turn out to be the one that dials
		socket := loopback(t)
		nas, laptop := start(t, socket), start(t, loopback(t), socket)
		nas.Meet(secretA)
		laptop.Meet(secretA)
		nas.up()
		laptop.up()
	}
}

func TestStrangersGetNoAnswer(t *testing.T) { virtual(t, testStrangersGetNoAnswer) }

func testStrangersGetNoAnswer(t *testing.T) {
	socket := loopback(t)
	nas, stranger := start(t, socket), start(t, loopback(t), socket)
	nas.Meet(secretA)
	stranger.Meet(secretB)
	nas.quiet(500 * time.Millisecond)
	if nas.cable.sent.Load() != 0 || stranger.cable.sent.Load() == 0 {
		t.Error("want knocks and no answer")
	}
	if _, err := stranger.socket.Load().Dial(t.Context(), socket.LocalAddr(), dialerTLS(), quicConfig); err == nil {
		t.Error("a handshake was taken without a knock")
	}
}

// A machine in the middle can pass knocks on, but its two TLS sessions differ.
func TestProofIsBoundToTheSession(t *testing.T) { virtual(t, testProofIsBoundToTheSession) }

func testProofIsBoundToTheSession(t *testing.T) {
	a, b := start(t, loopback(t)), start(t, loopback(t))
	a.Meet(secretA)
	b.Meet(secretA)
	for !a.Observe(t.Context()).Local.IsValid() || !b.Observe(t.Context()).Local.IsValid() {
		time.Sleep(time.Millisecond)
	}
	middle := &quic.Transport{Conn: loopback(t)}
	listener := must(middle.Listen(calleeTLS(), quicConfig))
	go a.dial(b.id, addrPort(listener.Addr()), newKey(secretA))
	greeting := make([]byte, len(a.id)+proofSize)
	must(io.ReadFull(must(must(listener.Accept(t.Context())).AcceptStream(t.Context())), greeting))

	b.mu.Lock()
	b.expected[addrPort(listener.Addr())] = true
	b.mu.Unlock()
	stream := must(must(middle.Dial(t.Context(), b.cable.LocalAddr(), dialerTLS(), quicConfig)).OpenStream())
	must(stream.Write(greeting))
	if n, err := stream.Read(greeting); n > 0 || err == nil {
		t.Error("a relayed proof was answered")
	}
	b.quiet(100 * time.Millisecond)
}

func TestSilentDeathAndReturn(t *testing.T) { virtual(t, testSilentDeathAndReturn) }

func testSilentDeathAndReturn(t *testing.T) {
	a, b, ab, ba := pair(t)
	a.quiet(200 * time.Millisecond)
	a.cable.cut.Store(true)
	b.cable.cut.Store(true)
	a.Send(ab, &wire.Packet{Data: []byte("lost")})
	a.down(ab)
	a.cable.cut.Store(false)
	b.cable.cut.Store(false)
	// b still believes in the old link. Events of different links have no order.
	for old, fresh := true, false; old || !fresh; {
		e := b.next()
		old, fresh = old && e != Event{Link: ba, Down: true}, fresh || e.Up
	}
	a.Send(a.up(), &wire.Packet{Data: []byte("again")})
	if got := string(b.data()); got != "again" {
		t.Fatal(got)
	}
}

// The second stream waits for a mutex behind the slow reader, which would stop the virtual clock.
func TestSlowReaderKeepsLinkAndSmallOvertakes(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	a, b, ab, _ := pair(t)
	const chunks = 7
	for range chunks {
		a.Send(ab, &wire.Packet{Data: make([]byte, wire.MaxData)})
	}
	a.quiet(2 * deadAfter) // b's Handle is blocked, and the bulk stream is full
	a.Send(ab, &wire.Packet{Data: []byte("password")})
	a.quiet(200 * time.Millisecond)
	var sizes []int
	for range chunks + 1 {
		sizes = append(sizes, len(b.data()))
	}
	if slices.Index(sizes, len("password")) > 2 {
		t.Errorf("the small packet waited for bulk: %v", sizes)
	}
}

func TestFlushDeliversAndSaysGoodbye(t *testing.T) { virtual(t, testFlushDeliversAndSaysGoodbye) }

func testFlushDeliversAndSaysGoodbye(t *testing.T) {
	a, b, ab, ba := pair(t)
	a.Send(ab, &wire.Packet{Data: make([]byte, 100<<10)})
	go func() { a.Flush(t.Context()); a.Abort() }()
	if len(b.data()) != 100<<10 {
		t.Fatal("wrong packet")
	}
	b.down(ba)
}

func TestForgottenSecretEndsLink(t *testing.T) { virtual(t, testForgottenSecretEndsLink) }

func testForgottenSecretEndsLink(t *testing.T) {
	a, b, ab, ba := pair(t)
	b.Meet(secretB)
	a.down(ab)
	b.down(ba)
	a.quiet(500 * time.Millisecond)
}

func TestDropBacksOff(t *testing.T) { virtual(t, testDropBacksOff) }

func testDropBacksOff(t *testing.T) {
	a, b, ab, ba := pair(t)
	a.Drop(ab)
	a.down(ab)
	b.down(ba)
	a.quiet(barTime / 2)
	a.up()
}

// joinChannel stands in for a relay, and returns the count of signals it carried.
func joinChannel(t *testing.T, proxied bool, nodes ...*node) *atomic.Int64 {
	udp, signals := loopback(t), new(atomic.Int64)
	go func() {
		for r, b := reflector.New(), make([]byte, 100); ; {
			n, from, err := udp.ReadFrom(b)
			if err != nil {
				return
			} else if r.Answer(b[:n], addrPort(from)) {
				_, _ = udp.WriteTo(b[:n], from)
			}
		}
	}()
	relays := make([]*Relay, len(nodes))
	for from := range nodes {
		relays[from] = &Relay{Reflector: udp.LocalAddr().String(), Proxied: proxied, Send: func(m wire.Message) {
			signals.Add(1)
			for to, n := range nodes {
				if p, _ := m.(*wire.Packet); to != from && IsSignal(p) {
					n.Signal(relays[to], p)
				}
			}
		}}
	}
	for i, n := range nodes {
		n.AddRelay(relays[i])
	}
	return signals
}

func TestPunchingUsesTheFirstSecretOnly(t *testing.T) { virtual(t, testPunchingUsesTheFirstSecretOnly) }

func testPunchingUsesTheFirstSecretOnly(t *testing.T) {
	a, b, removed := start(t, loopback(t)), start(t, loopback(t)), start(t, loopback(t))
	a.Meet(secretB, secretA)
	b.Meet(secretB, secretA)
	removed.Meet(secretA)
	signals := joinChannel(t, false, a, b, removed)
	if a.quiet(settleTime / 2); signals.Load() != 0 || a.cable.sent.Load() != 0 {
		t.Error("a short wake paid for punching")
	}
	a.up()
	b.up()
	removed.quiet(500 * time.Millisecond)
	if got := a.Observe(t.Context()); !slices.Equal(got.Observed, []netip.AddrPort{got.Local}) {
		t.Errorf("observed %+v", got)
	}
}

func TestNoPunchingAroundAProxy(t *testing.T) { virtual(t, testNoPunchingAroundAProxy) }

func testNoPunchingAroundAProxy(t *testing.T) {
	a := start(t, loopback(t))
	a.Meet(secretA)
	signals := joinChannel(t, true, a)
	if a.quiet(settleTime + time.Second); signals.Load() != 0 || a.cable.sent.Load() != 0 {
		t.Error("a proxied device punched")
	}
}

func TestDisabledOpensNoSocket(t *testing.T) {
	e := New(Config{NoDiscovery: true, NoPunching: true, ListenPacket: func(string, string) (net.PacketConn, error) {
		panic("opened a socket")
	}})
	e.Meet(secretA)
	e.Flush(context.Background())
	e.Abort()
	if e.Wait(); e.started {
		t.Error("started")
	}
}

func TestNamesShareNothing(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		k, id := newKey([32]byte{rapid.Byte().Draw(t, "secret")}), newNodeID(Tag{1, 2, 3, 4})
		var services []service
		seen := map[uint64]bool{binary.BigEndian.Uint64(id[:]): true}
		for range rapid.IntRange(1, maxSecrets).Draw(t, "names") {
			name := k.seal(nil, forName, id[:])
			for i := 0; i+8 <= len(name); i++ {
				window := binary.BigEndian.Uint64(name[i:])
				if seen[window] {
					t.Fatal("a name repeats part of another, or of the ID")
				}
				seen[window] = true
			}
			services = append(services, service{name, rapid.Uint16().Draw(t, "port")})
		}
		a := announcement{services, k.seal(nil, forSpared, encodeSpared(id, make([]Tag, rapid.IntRange(0, maxNodes).Draw(t, "spared"))))}
		if got := decodeAnnouncement(a.encode()); !reflect.DeepEqual(got, a) {
			t.Fatalf("got %v", got)
		}
		if plain, _ := unseal([]*key{k}, forKnock, services[0].name); plain != nil {
			t.Fatal("a name passed for a knock")
		}
	})
}

func FuzzDecoders(f *testing.F) {
	k := newKey(secretA)
	f.Add(knock{true, nodeID{1}, nodeID{2}, 3}.encode())
	f.Add(announcement{[]service{{k.seal(nil, forName, make([]byte, 8)), 1}}, encodeSpared(nodeID{}, nil)}.encode())
	plain, _ := unseal([]*key{k}, forSignal, signal{Addrs: []netip.AddrPort{netip.MustParseAddrPort("[::1]:1")}}.packet(k, 0).Data[1:])
	f.Add(plain)
	f.Fuzz(func(t *testing.T, b []byte) {
		if k, ok := decodeKnock(b); ok && !bytes.Equal(k.encode(), b) {
			t.Error("a knock has two encodings")
		}
		if s, ok := decodeSignal(b); ok && len(s.Addrs) > maxCandidates || len(decodeAnnouncement(b).services) > maxSecrets {
			t.Error("past a limit")
		}
		reflector.ParseAnswer(b)
		isSpared(b, nodeID{}, Tag{1})
	})
}

func BenchmarkRoundTrip(b *testing.B) {
	x, y, xy, yx := pair(b)
	packet := &wire.Packet{Data: make([]byte, 600)}
	for b.Loop() {
		x.Send(xy, packet)
		<-y.events
		y.Send(yx, packet)
		<-x.events
	}
}

// A configured address may be this device's own on one network and a peer's on the next.
func TestOwnAddressIsTriedAgainAfterAMove(t *testing.T) {
	virtual(t, testOwnAddressIsTriedAgainAfterAMove)
}

func testOwnAddressIsTriedAgainAfterAMove(t *testing.T) {
	socket := loopback(t)
	laptop := start(t, loopback(t), socket)
	laptop.Meet(secretA)
	b := make([]byte, 128)
	n, from, err := socket.ReadFrom(b)
	if err != nil {
		t.Fatal(err)
	}
	must(socket.WriteTo(b[:n], from))
	laptop.quiet(time.Second)
	nas := start(t, &deaf{socket, time.Now().Add(firstGap)})
	nas.Meet(secretA)
	laptop.quiet(2 * firstGap)
	laptop.NetworkChanged()
	laptop.up()
}

// deaf is a socket that discards what has arrived by some time.
type deaf struct {
	net.PacketConn
	until time.Time
}

func (d *deaf) ReadFrom(p []byte) (int, net.Addr, error) {
	for {
		if n, from, err := d.PacketConn.ReadFrom(p); err != nil || time.Now().After(d.until) {
			return n, from, err
		}
	}
}
