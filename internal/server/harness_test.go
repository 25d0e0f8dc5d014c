package server

import (
	"bufio"
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"keystead.example/keystead/internal/proto/wire"
)

// patience bounds waits for things that must happen; no passing test waits it out.
const patience = 20 * time.Second

var testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// rig is a server with one listener: "tcp" for the platform's best link,
// "stream" for the portable one, "websocket" behind a proxy, or "wss" on the port of "tcp".
type rig struct {
	*Server
	t    *testing.T
	addr string
	ws   bool
	web  *http.Client // for "wss"
	from string       // the address that a WebSocket client is forwarded for
}

func onEveryLink(t *testing.T, test func(t *testing.T, start func(Config) *rig)) {
	t.Parallel()
	for _, link := range []string{"tcp", "stream", "websocket", "wss"} {
		t.Run(link, func(t *testing.T) {
			t.Parallel()
			test(t, func(c Config) *rig { return newRig(t, link, c) })
		})
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newRig(t *testing.T, link string, config Config) *rig {
	config.Key = testKey
	r := &rig{t: t, ws: link == "websocket"}
	if link == "wss" {
		config.Web, r.web = webSite(t)
	}
	r.Server = must(New(config))
	served := make(chan error, 1)
	if r.ws {
		proxied := httptest.NewServer(r.WebSocket([]netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}))
		t.Cleanup(proxied.Close)
		r.addr = proxied.URL
		served <- nil
	} else {
		ln := must(Listen(t.Context(), "127.0.0.1:0"))
		if r.addr = ln.Addr().String(); link == "stream" {
			ln = struct{ net.Listener }{ln}
		}
		go func() { served <- r.Serve(ln) }()
	}
	t.Cleanup(func() {
		if err := errors.Join(r.Close(), <-served); err != nil {
			t.Error(err)
		}
		if held, channels := r.memory.Load(), r.hub.count(); held != 0 || channels != 0 {
			t.Errorf("a closed server holds %d bytes and %d channels", held, channels)
		}
	})
	return r
}

type peer struct {
	*tls.Conn
	t  *testing.T
	in *bufio.Reader
}

// connect stops short of the TLS handshake.
func (r *rig) connect() (nc net.Conn, err error) {
	if r.ws || r.web != nil {
		url, options := r.addr, &websocket.DialOptions{HTTPClient: r.web, HTTPHeader: http.Header{"X-Forwarded-For": {cmp.Or(r.from, "127.0.0.1")}}}
		if r.web != nil {
			url = "wss://" + url
		}
		ws, _, err := websocket.Dial(r.t.Context(), url, options) //nolint:bodyclose // Dial closes it.
		if err != nil {
			return nil, err
		}
		nc = websocket.NetConn(r.t.Context(), ws, websocket.MessageBinary)
		r.t.Cleanup(func() { _ = ws.CloseNow() })
	} else if nc, err = net.Dial("tcp", r.addr); err != nil {
		return nil, err
	} else {
		r.t.Cleanup(func() { _ = nc.Close() })
	}
	return nc, nc.SetDeadline(time.Now().Add(patience))
}

func (r *rig) dial() (*peer, error) {
	nc, err := r.connect()
	if err != nil {
		return nil, err
	}
	return r.shake(nc)
}

func (r *rig) shake(nc net.Conn) (*peer, error) {
	c := tls.Client(nc, wire.ClientTLS(wire.Key(testKey[ed25519.SeedSize:])))
	return &peer{c, r.t, bufio.NewReader(c)}, c.Handshake()
}

// gatherer holds writes until Flush, so that they arrive as one.
type gatherer struct {
	net.Conn
	held *bufio.Writer // nil during the handshake
}

func (g *gatherer) Write(p []byte) (int, error) {
	if g.held == nil {
		return g.Conn.Write(p)
	}
	return g.held.Write(p)
}

func (g *gatherer) Flush() error                   { return g.held.Flush() }
func (*gatherer) SetWriteDeadline(time.Time) error { return nil }

func (r *rig) dialGathering() (*peer, error) {
	g := &gatherer{Conn: must(r.connect())}
	p, err := r.shake(g)
	g.held = bufio.NewWriter(g.Conn)
	return p, err
}

func hello(channel byte) *wire.Hello {
	return &wire.Hello{Version: wire.Version, Channel: wire.Name{channel}}
}

func (r *rig) join(channel byte) *peer {
	r.t.Helper()
	p, err := r.dial()
	if err != nil {
		r.t.Fatal(err)
	}
	p.send(hello(channel))
	next[*wire.Welcome](p)
	return p
}

func (r *rig) mustRefuse(why *cause) {
	r.t.Helper()
	before := count(why.counter)
	if _, err := r.dial(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		r.t.Fatalf("got %v, want a refusal before the handshake", err)
	}
	r.eventually("the refusal is counted", func() bool { return count(why.counter) == before+1 })
}

func (r *rig) eventually(what string, ok func() bool) {
	r.t.Helper()
	for start := time.Now(); !ok(); time.Sleep(2 * time.Millisecond) {
		if time.Since(start) > patience {
			r.t.Fatal("gave up waiting until", what)
		}
	}
}

func count(c prometheus.Counter) int { return int(testutil.ToFloat64(c)) }

func (p *peer) send(messages ...wire.Message) {
	p.t.Helper()
	var b []byte
	for _, m := range messages {
		b = wire.Append(b, m)
	}
	p.write(b)
}

// wait gives the next read or write all the patience, however long the test has run.
func (p *peer) wait() { _ = p.SetDeadline(time.Now().Add(patience)) }

func (p *peer) write(b []byte) {
	p.t.Helper()
	p.wait()
	if _, err := p.Write(b); err != nil {
		p.t.Fatal(err)
	}
}

func next[M wire.Message](p *peer) M {
	p.t.Helper()
	p.wait()
	m, err := wire.Read(p.in)
	typed, ok := m.(M)
	if !ok {
		p.t.Fatalf("got %T %.80v, %v; want a %T", m, m, err, typed)
	}
	return typed
}

func (p *peer) expect(want wire.Message) {
	p.t.Helper()
	if got := next[wire.Message](p); !reflect.DeepEqual(got, want) {
		p.t.Fatalf("got %#v, want %#v", got, want)
	}
}

// quiet returns once the server has handled all that p sent, and fails if it had sent p anything.
func (p *peer) quiet() {
	p.t.Helper()
	p.send(&wire.Ping{})
	next[*wire.Pong](p)
}

func (p *peer) expectClosed() {
	p.t.Helper()
	p.wait()
	if m, err := wire.Read(p.in); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		p.t.Fatalf("got %#v, %v; want the end of the connection", m, err)
	}
}

func (p *peer) expectRefusal(code wire.RefusalCode) {
	p.t.Helper()
	if got := next[*wire.Refusal](p); got.Code != code {
		p.t.Fatalf("refused with %d, want %d", got.Code, code)
	}
	p.expectClosed()
}

func packet(peer uint32, text string) *wire.Packet {
	return &wire.Packet{Peer: peer, Data: []byte(text)}
}

type handlerFunc func(Client, wire.Message) wire.Message

func (handlerFunc) Quota() uint32                                 { return 42 }
func (f handlerFunc) Serve(c Client, m wire.Message) wire.Message { return f(c, m) }

// idleLink never reads or writes.
type idleLink struct{}

func (idleLink) flush()  {}
func (idleLink) resume() {}
func (idleLink) abort()  {}

func (s *Server) admitIdle() *conn {
	return s.admit(netip.AddrPort{}, func(*conn) link { return idleLink{} })
}
