package paths

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// fakeServer is a scripted server on in-memory pipes, for tests on a fake clock.
type fakeServer struct {
	channels sync.Map    // of each connection
	narrow   atomic.Bool // the path to it drops large packets
	path     wire.Path
	tls      *tls.Config

	down, silent         atomic.Bool
	unreachable          atomic.Bool  // its machine answers no SYN
	far, queue           atomic.Int64 // how long a connection takes to make, and then waits for the handshake
	packets              atomic.Int64 // SYNs and resets
	refusal              atomic.Pointer[wire.Refusal]
	dials, pings, nudges atomic.Int64
	quota                atomic.Uint32
	idleLimit            atomic.Int64 // after which it hangs up, as a proxy would

	mu    sync.Mutex
	conns []*tls.Conn
}

func (s *fakeServer) serve(ctx context.Context, conn *tls.Conn) {
	defer conn.NetConn().Close()
	select {
	case <-ctx.Done():
	case <-time.After(time.Duration(s.queue.Load())):
	}
	for {
		if limit := time.Duration(s.idleLimit.Load()); limit != 0 {
			_ = conn.SetReadDeadline(time.Now().Add(limit))
		}
		message, err := wire.Read(conn)
		if err != nil {
			return
		}
		var reply wire.Message
		switch message := message.(type) {
		case *wire.Packet:
			s.forward(conn, message)
		case *wire.Hello:
			s.channels.Store(conn, message.Channel)
			reply = &wire.Welcome{Version: wire.Version, Quota: s.quota.Load()}
			if refusal := s.refusal.Load(); refusal != nil {
				reply = refusal
			}
		case *wire.Ping:
			s.pings.Add(1)
			reply = &wire.Pong{}
		}
		if reply != nil && !s.silent.Load() {
			_, _ = conn.Write(wire.Append(nil, reply))
		}
	}
}

// forward passes a packet on to the other connections of its channel, unless the path is narrow.
func (s *fakeServer) forward(from *tls.Conn, packet *wire.Packet) {
	channel, _ := s.channels.Load(from)
	for conn, its := range s.channels.Range {
		if conn != from && its == channel && channel != s.path.Channel && !s.narrow.Load() {
			_, _ = conn.(*tls.Conn).Write(wire.Append(nil, packet))
		}
	}
}

// reach repeats a SYN as Linux does, until the server's machine answers.
func (s *fakeServer) reach(ctx context.Context) error {
	for syn := 0; ; syn++ {
		s.packets.Add(1)
		wait, answered := time.Second<<max(syn-4, 0), !s.unreachable.Load()
		if answered {
			wait = time.Duration(s.far.Load())
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(wait):
		}
		if answered {
			return nil
		}
	}
}

func (s *fakeServer) push(message wire.Message) error {
	s.mu.Lock()
	conn := s.conns[len(s.conns)-1]
	s.mu.Unlock()
	_, err := conn.Write(wire.Append(nil, message))
	return err
}

func (s *fakeServer) stop() {
	s.down.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conn := range s.conns {
		_ = conn.NetConn().Close()
	}
	s.conns = nil
}

// socket stands in for the kernel's side of a keepalive.
type socket struct {
	net.Conn
	server *fakeServer
	local  netip.Addr
}

func (s socket) LocalAddr() net.Addr { return net.TCPAddrFromAddrPort(netip.AddrPortFrom(s.local, 1)) }

func (s socket) SetKeepAlive(bool) error { return nil }

func (s socket) SetKeepAliveConfig(net.KeepAliveConfig) error {
	s.server.nudges.Add(1)
	return nil
}

type world struct {
	*Manager
	servers  []*fakeServer
	paths    []wire.Path
	handling sync.Mutex
	gate     atomic.Pointer[chan struct{}] // blocks Handle while set
	events   []Event
	addrs    atomic.Pointer[[]netip.Addr] // the machine's, of which the first is dialled from
	moves    atomic.Int64
}

// inWorld runs f on a fake clock, with a Manager connected to n servers. The
// first two are relays.
func inWorld(t *testing.T, n int, f func(*testing.T, *world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		w := &world{}
		for i := range n {
			public, private, _ := ed25519.GenerateKey(nil)
			config, _ := wire.ServerTLS(private)
			path := wire.Path{Role: wire.Mailbox, Server: wire.Server{Addr: fmt.Sprint("127.0.0.1:", i+1), Key: wire.Key(public)}}
			if i < 2 {
				path.Role = wire.Relay
			}
			w.servers, w.paths = append(w.servers, &fakeServer{path: path, tls: config}), append(w.paths, path)
			if path.Role == wire.Mailbox {
				w.servers[i].quota.Store(1 << 20)
			}
		}
		w.addrs.Store(&[]netip.Addr{home})
		w.Manager = New(Config{
			Dial: w.dial, NoDiscovery: true, NoPunching: true, Handle: w.record,
			LocalAddrs: func() []netip.Addr { return *w.addrs.Load() }, Relocated: func() { w.moves.Add(1) },
		})
		defer w.Close()
		w.Want(w.paths)
		synctest.Wait()
		if w.up() != n {
			t.Fatalf("first dials were not at once: %v", w.Info())
		}
		f(t, w)
	})
}

func (w *world) dial(ctx context.Context, _, addr string) (net.Conn, error) {
	for _, s := range w.servers {
		if s.path.Server.Addr != addr {
			continue
		}
		s.dials.Add(1)
		if err := s.reach(ctx); err != nil {
			return nil, err
		}
		if s.down.Load() {
			s.packets.Add(1)
			break
		}
		near, far := net.Pipe()
		conn := tls.Server(far, s.tls)
		s.mu.Lock()
		s.conns = append(s.conns, conn)
		s.mu.Unlock()
		go s.serve(w.ctx, conn)
		return socket{near, s, (*w.addrs.Load())[0]}, nil
	}
	return nil, errors.New("connection refused")
}

func (w *world) record(e Event) {
	if gate := w.gate.Load(); gate != nil {
		<-*gate
	}
	w.handling.Lock()
	defer w.handling.Unlock()
	w.events = append(w.events, e)
}

// block makes Handle wait until the returned function is called.
func (w *world) block() func() {
	gate := make(chan struct{})
	w.gate.Store(&gate)
	return func() { close(gate) }
}

// story spells a path's events: Up, Down and message.
func (w *world) story(path wire.Path) (s string) {
	synctest.Wait()
	w.handling.Lock()
	defer w.handling.Unlock()
	for _, e := range w.events {
		switch {
		case e.Path != path:
		case e.Up:
			s += "U"
		case e.Down:
			s += "D"
		default:
			s += "m"
		}
	}
	return s
}

func (w *world) up() (n int) {
	for _, info := range w.Info() {
		if info.Up {
			n++
		}
	}
	return n
}

func (w *world) dials() (n int64) {
	for _, s := range w.servers {
		n += s.dials.Load()
	}
	return n
}

func within(t *testing.T, limit time.Duration, what string, done func() bool) {
	t.Helper()
	for start := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(start) > limit {
			t.Fatalf("%s took over %v", what, limit)
		}
	}
}
