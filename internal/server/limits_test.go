package server

import (
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

var bulk = &wire.Packet{Data: make([]byte, wire.MaxData)}

func TestFloodLosesOnlyItsOwnPacketsAndDelaysNoOther(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		r := start(Config{})
		slow, flood, polite := r.join(1), r.join(1), r.join(1)
		sent := 0
		for ; count(r.metrics.dropped.queue) == 0; sent++ {
			flood.send(&wire.Packet{Peer: 1, Data: bulk.Data})
			flood.quiet()
		}
		if held := r.memory.Load(); held > maxQueue {
			t.Errorf("holding %d bytes for one reader", held)
		}
		polite.send(packet(1, "password"))
		polite.quiet()
		after := -1
		for range sent { // one was dropped, and one is the password
			if next[*wire.Packet](slow).Peer == 3 || after >= 0 {
				after++
			}
		}
		if after < 2 {
			t.Errorf("the small packet overtook %d large ones", after)
		}
		slow.quiet()
	})
}

func TestShortMemoryDropsBulkAndCarriesPasswords(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		r := start(Config{Limits: Limits{Memory: 512 << 10, HandshakeTimeout: time.Hour}})
		a, b := r.join(1), r.join(1)
		a.send(bulk, packet(0, "password"))
		b.expect(packet(1, "password"))
		if n := count(r.metrics.dropped.memory); n != 1 {
			t.Errorf("%d drops counted", n)
		}
	})
}

func TestShortMemoryShedsWhoeverHoldsMost(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		r := start(Config{Limits: Limits{Memory: 1300 << 10}})
		checkLimits, hog := r.join(1), r.join(2)
		_, _ = hog.Write(wire.Append(nil, bulk)[:wire.MaxData]) // It may be closed before it has finished.
		hog.expectClosed()
		checkLimits.quiet()
		if n := count(r.metrics.closed.memory.counter); n != 1 {
			t.Errorf("%d closed for memory", n)
		}
	})
}

func TestWatcherThatWouldMissANoticeIsClosed(t *testing.T) {
	r := newRig(t, "tcp", Config{Handler: handlerFunc(func(c Client, _ wire.Message) wire.Message {
		c.Notify(&wire.Range{Data: make([]byte, wire.MaxHead)})
		return &wire.CheckedIn{}
	})})
	watcher, writer := r.join(1), r.join(1)
	sent := 0
	for ; count(r.metrics.closed.backlog.counter) == 0; sent++ {
		writer.send(&wire.CheckIn{})
		next[*wire.CheckedIn](writer)
	}
	for range sent - 1 {
		next[*wire.Range](watcher)
	}
	watcher.expectRefusal(wire.RefusedBusy)
}

func TestFullServerRefusesBeforeTheHandshakeAndLogsOnce(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		log := must(os.CreateTemp(t.TempDir(), ""))
		defer log.Close()
		r := start(Config{Limits: Limits{Conns: 2}, Logger: slog.New(slog.NewTextHandler(log, nil))})
		a, b := r.join(1), r.join(1)
		for range 20 {
			r.mustRefuse(r.metrics.refused.conns)
		}
		a.send(packet(0, "still served"))
		b.expect(packet(1, "still served"))
		_ = a.Close()
		r.eventually("its place is free", func() bool { return r.Connections() == 1 })
		r.join(1)
		if text := string(must(os.ReadFile(log.Name()))); strings.Count(text, "\n") != 1 || !strings.Contains(text, "cause=connections") {
			t.Errorf("logged %q", text)
		}
	})
}

func TestLimitsForOneAddress(t *testing.T) {
	r := newRig(t, "websocket", Config{Limits: Limits{AddrConns: 3, AddrHandshakes: 1, AddrConnRate: 1}})
	for _, r.from = range []string{"2001:db8::1", "2001:db8::2", "2001:db8::3"} {
		r.join(1)
	}
	r.mustRefuse(r.metrics.refused.addrConns)

	r.from = "2001:db8:0:1::1"
	silent := must(r.dial())
	r.mustRefuse(r.metrics.refused.addrHandshakes)
	silent.send(hello(1))
	if got := next[*wire.Welcome](silent).Observed.Addr().String(); got != r.from {
		t.Errorf("observed at %s", got)
	}

	r.from = "192.0.2.1"
	for admitted := 0; count(r.metrics.refused.addrRate.counter) == 0; admitted++ {
		if p, err := r.dial(); err == nil {
			_ = p.Close()
		} else if admitted < int(connBurst/time.Second) || admitted > 100 {
			t.Fatalf("refused after %d connections: %v", admitted, err)
		}
		r.eventually("it has left", func() bool { return r.Connections() == 4 })
	}

	r.from = "127.0.0.1"
	for range 30 {
		r.join(1)
	}
}

func TestByteRateSlowsASenderAndLosesNothing(t *testing.T) {
	const rate = 1 << 20
	test := func(t *testing.T, r *rig) {
		a, b := r.join(1), r.join(1)
		var stream []byte
		const packets, size = 1100, 1000
		for range packets {
			stream = wire.Append(stream, &wire.Packet{Data: make([]byte, size)})
		}
		// A busy machine can deliver a stream more slowly than the rate, and then there is nothing to slow.
		begin, sent := time.Now(), 0
		r.eventually("the sender is slowed", func() bool {
			go func() { _, _ = a.Write(stream) }()
			for range packets {
				next[*wire.Packet](b)
			}
			a.quiet()
			sent += packets
			return count(r.metrics.throttled) > 0
		})
		least := time.Duration(2*sent*(size+frameCost))*time.Second/rate - byteBurst - 2*maxUnpaid*time.Second/rate
		if took := time.Since(begin); took < least {
			t.Errorf("took %v, want at least %v", took, least)
		}
	}
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) { test(t, start(Config{Limits: Limits{ByteRate: rate}})) })
	r := newRig(t, "websocket", Config{Limits: Limits{AddrByteRate: rate}})
	r.from = "192.0.2.1"
	test(t, r)
}

func TestRepliesCountAgainstTheByteRate(t *testing.T) {
	testrun.Long(t)
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		const rate, fetches = 2 << 20, 7
		p := start(Config{Limits: Limits{ByteRate: rate}, Handler: handlerFunc(func(Client, wire.Message) wire.Message {
			return &wire.Range{Data: bulk.Data}
		})}).join(1)
		begin := time.Now()
		p.send(slices.Repeat([]wire.Message{&wire.FetchRange{}}, fetches)...)
		for range fetches {
			next[*wire.Range](p)
		}
		if took, least := time.Since(begin), (fetches-1)*wire.MaxData*time.Second/rate-byteBurst; took < least {
			t.Errorf("took %v, want at least %v", took, least)
		}
	})
}

func TestDawdlingHandshakesLoseTheirPlace(t *testing.T) {
	testrun.Long(t)
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		r := start(Config{Limits: Limits{Handshakes: 2, HandshakeTimeout: time.Hour}})
		for range 2 {
			must(must(r.connect()).Write([]byte{22}))
		}
		r.eventually("both have a place", func() bool {
			r.handshakes.mu.Lock()
			defer r.handshakes.mu.Unlock()
			return r.handshakes.started.Len() == 2
		})
		r.join(1)
		r.eventually("one has gone", func() bool { return r.Connections() == 2 })
	})
}

func TestOtherProtocolsAndEndlessHandshakesAreClosed(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		r := start(Config{Limits: Limits{HandshakeTimeout: time.Hour}})
		endless := append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xff, 0xff}, make([]byte, maxHandshakeBytes)...)
		for i, input := range [][]byte{[]byte("GET / HTTP/1.1\r\n\r\n"), endless} {
			must(must(r.connect()).Write(input))
			r.eventually("it is closed", func() bool { return count(r.metrics.closed.handshake.counter) == i+1 && r.Connections() == 0 })
		}
	})
}

func TestFullChannelDropsItsLongestSilentConnection(t *testing.T) {
	r := newRig(t, "tcp", Config{Limits: Limits{HandshakeTimeout: time.Hour, StallTimeout: time.Hour}})
	var peers []*peer
	for range wire.MaxSlots {
		peers = append(peers, r.join(1))
	}
	for _, c := range r.gate.list(nil) {
		c.tick(time.Second)
	}
	peers[0].quiet()
	r.join(1).send(packet(0, "new"))
	peers[1].expectRefusal(wire.RefusedBusy)
	peers[0].expect(packet(wire.MaxSlots+1, "new"))
}

func TestForwardedAddressNeedsATrustedProxy(t *testing.T) {
	trusted := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
	for _, c := range []struct{ remote, header, want string }{
		{"192.0.2.1:5", "127.0.0.1", "192.0.2.1:5"},
		{"10.0.0.1:5", "", "10.0.0.1:5"},
		{"10.0.0.1:5", "127.0.0.1, 192.0.2.1", "192.0.2.1:0"},
		{"10.0.0.1:5", "127.0.0.1, 192.0.2.1, 10.0.0.2", "192.0.2.1:0"},
		{"10.0.0.1:5", "127.0.0.1, junk", "10.0.0.1:5"},
		{"10.0.0.1:5", "192.0.2.1:50123", "192.0.2.1:0"},
		{"10.0.0.1:5", "127.0.0.1:1, 192.0.2.1:2, 10.0.0.2:3", "192.0.2.1:0"},
		{"10.0.0.1:5", "2001:db8::1", "[2001:db8::1]:0"},
		{"10.0.0.1:5", "[2001:db8::1]", "[2001:db8::1]:0"},
		{"10.0.0.1:5", "[2001:db8::1]:443", "[2001:db8::1]:0"},
		{"10.0.0.1:5", "2001:db8::1:50123", "[2001:db8::1]:0"},
	} {
		r := &http.Request{RemoteAddr: c.remote, Header: http.Header{"X-Forwarded-For": {c.header}}}
		if got := ClientAddr(r, trusted).String(); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestAccountsAreForgottenOncePaidOff(t *testing.T) {
	s := must(New(Config{Key: testKey, Limits: Limits{AddrConnRate: 200}}))
	defer s.Close()
	c := s.admit(netip.MustParseAddrPort("192.0.2.1:1"), func(*conn) link { return idleLink{} })
	c.ended()
	for _, step := range []struct {
		now  time.Duration
		want int
	}{{0, 1}, {s.now() + time.Second, 0}} {
		if s.gate.forget(step.now); len(s.gate.accounts) != step.want {
			t.Errorf("%d accounts at %v", len(s.gate.accounts), step.now)
		}
	}
}

func TestTinyRecordsCountAgainstTheByteRate(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		const rate, overhead = 100_000, 22 // of a TLS record
		r := start(Config{Limits: Limits{ByteRate: rate}})
		p := must(r.dialGathering())
		p.send(hello(1))
		frame := wire.Append(nil, &wire.Packet{Data: make([]byte, 4*rate/overhead)})
		go func() {
			for i := range frame {
				_, _ = p.Write(frame[i : i+1])
			}
			_ = p.NetConn().(*gatherer).Flush()
		}()
		r.eventually("reading pauses", func() bool { return count(r.metrics.throttled) > 0 })
	})
}

func TestWebSocketFramesWithNoDataCountAgainstTheByteRate(t *testing.T) {
	const rate = 200_000
	r := newRig(t, "websocket", Config{Limits: Limits{ByteRate: rate}})
	p := r.join(1)
	p.send(&wire.Packet{Data: make([]byte, rate)})
	if p.quiet(); count(r.metrics.throttled) > 0 {
		t.Fatal("data was counted as framing")
	}
	nc := p.NetConn()
	go func() {
		for range 4 * rate / 6 { // the bytes of an empty message
			_, _ = nc.Write(nil)
		}
	}()
	r.eventually("reading pauses", func() bool { return count(r.metrics.throttled) > 0 })
}

func TestABusyAddressLeavesOthersTheirShareOfTheRate(t *testing.T) {
	testrun.Long(t)
	const rate, conns, period = 10 << 20, 1000, 30 * time.Minute
	for _, busy := range []int{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			s := must(New(Config{Key: testKey, Limits: Limits{ByteRate: rate}}))
			defer s.Close()
			var (
				senders       sync.WaitGroup
				sent, longest atomic.Int64
			)
			send := func(host, cost int, pause time.Duration) {
				c := s.admit(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(host)}), 1), func(*conn) link { return idleLink{} })
				s.gate.joined(c)
				senders.Go(func() {
					defer c.ended()
					for s.now() < period {
						began := s.now()
						if paid := make(signal); c.spend(cost) {
							c.awaitRates(paid)
							<-paid
						}
						wait := s.now() - began
						if sent.Add(int64(cost)); host == 0 {
							longest.Store(max(longest.Load(), int64(wait)))
						}
						time.Sleep(pause - wait)
					}
				})
			}
			for i := range conns {
				send(1+i%busy, maxUnpaid, 0)
			}
			send(0, requestCost, time.Second)
			senders.Wait()
			if share := float64(sent.Load()) / rate / period.Seconds(); share < 0.95 || share > 1.05 {
				t.Errorf("%d busy addresses sent %.2f of the rate", busy, share)
			}
			if wait := time.Duration(longest.Load()); wait > 0 {
				t.Errorf("a check-in from another address waited %v", wait)
			}
		})
	}
}
