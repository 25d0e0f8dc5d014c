package light

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/testrun/memnet"
	"keystead.example/keystead/lab/workload"
)

// pool is a fleet's real servers, on a network in memory. It counts what they are sent.
type pool struct {
	memnet.Network
	mu     sync.Mutex
	counts map[string]int
}

func (p *pool) add(role workload.Target, what string, n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.counts[fmt.Sprint(role, " ", what)] += n
	p.counts[what] += n
}

// take returns the counts, and starts them afresh.
func (p *pool) take() map[string]int {
	p.mu.Lock()
	defer p.mu.Unlock()
	defer clear(p.counts)
	return maps.Clone(p.counts)
}

// servePool fills in the fleet's list. The servers run until the test ends.
func servePool(t *testing.T, f *Fleet, wrap func(server.Handler, ed25519.PrivateKey) server.Handler) *pool {
	t.Helper()
	return serveAltered(t, f, wrap, func(*servercmd.Options) {})
}

// serveAltered is servePool with a last say in each server's options.
func serveAltered(t *testing.T, f *Fleet, wrap func(server.Handler, ed25519.PrivateKey) server.Handler, alter func(*servercmd.Options)) *pool {
	t.Helper()
	p := &pool{counts: map[string]int{}}
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	dir := t.TempDir()
	t.Cleanup(func() { stop(); running.Wait(); time.Sleep(time.Minute) })
	keyOf := func(i int) ed25519.PrivateKey {
		seed := f.Secret("key", i)
		return ed25519.NewKeyFromSeed(seed[:])
	}
	for i := range f.Servers {
		f.List = append(f.List, wire.Server{Addr: fmt.Sprint("127.0.0.1:", 1000+i), Key: wire.Key(keyOf(i)[ed25519.SeedSize:])})
	}
	for i, s := range f.Servers {
		ready := make(chan wire.Server, 1)
		o := servercmd.Options{
			Role: wire.Relay, Dir: fmt.Sprint(dir, "/", i), Listen: f.List[i].Addr, Key: keyOf(i), Dial: p.Dial,
			Drain: time.Millisecond, Ready: func(s wire.Server) { ready <- s },
			OpenPorts: func(addr string, tcpOnly bool) (net.Listener, udpport.Port, error) {
				ln, port, err := p.ServerPorts(addr, tcpOnly)
				return countedListener{ln, counter{p, s.Role}}, countedPort{port, counter{p, s.Role}}, err
			},
		}
		if s.Role == workload.Mailboxes {
			o.Role, o.Mailbox.CloseWithin = wire.Mailbox, time.Minute
			o.WrapHandler = func(h server.Handler, key ed25519.PrivateKey) server.Handler {
				if wrap != nil {
					h = wrap(h, key)
				}
				return countedHandler{h, counter{p, s.Role}}
			}
		}
		if err := errors.Join(f.Seed(ctx, i, o.Dir, o.Key), f.Edition(netip.MustParsePrefix("127.0.0.1/32")).Follow(&o)); err != nil {
			t.Fatal(err)
		}
		alter(&o)
		running.Go(func() {
			defer close(ready)
			if err := servercmd.Run(ctx, o); ctx.Err() == nil {
				t.Error(err)
			}
		})
		<-ready
	}
	return p
}

type counter struct {
	pool *pool
	role workload.Target
}

func (c counter) add(what string, n int) { c.pool.add(c.role, what, n) }

type countedHandler struct {
	server.Handler
	counter
}

func (h countedHandler) Serve(c server.Client, request wire.Message) wire.Message {
	switch request.(type) {
	case *wire.ReadBox:
		h.add("reads", 1)
	case *wire.CheckIn:
		h.add("check-ins", 1)
	}
	return h.Handler.Serve(c, request)
}

type countedListener struct {
	net.Listener
	counter
}

func (l countedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &countedConn{Conn: conn, counter: l.counter}, nil
}

type countedConn struct {
	net.Conn
	counter
	greeted bool
}

func (c *countedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 && !c.greeted {
		c.greeted = true
		c.add("handshakes", 1)
	}
	c.add("bytes", n)
	return n, err
}

func (c *countedConn) Write(b []byte) (int, error) {
	c.add("bytes", len(b))
	return c.Conn.Write(b)
}

type countedPort struct {
	udpport.Port
	counter
}

func (p countedPort) Serve(r udpport.Reader) { p.Port.Serve(countedReader{r, p.counter}) }

func (p countedPort) Send(to udpport.Addr, b []byte) { p.SendRun(to, b, len(b)) }

func (p countedPort) SendRun(to udpport.Addr, run []byte, size int) {
	p.add("datagrams", (len(run)+size-1)/size)
	p.add("bytes", len(run))
	p.Port.SendRun(to, run, size)
}

type countedReader struct {
	udpport.Reader
	counter
}

func (r countedReader) Take(from udpport.Addr, b []byte) {
	r.add("datagrams", 1)
	r.add("bytes", len(b))
	r.Reader.Take(from, b)
}
