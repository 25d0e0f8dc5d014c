package paths

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

// startRelay returns a real relay's entries for TLS and for WebSocket.
func startRelay(tb testing.TB) (overTLS, overWebSocket wire.Server) {
	public, private, _ := ed25519.GenerateKey(nil)
	relay, err := server.New(server.Config{Key: private})
	if err != nil {
		tb.Fatal(err)
	}
	listener, err := server.Listen(tb.Context(), "127.0.0.1:0")
	if err != nil {
		tb.Fatal(err)
	}
	go func() { _ = relay.Serve(listener) }()
	web := httptest.NewServer(relay.WebSocket(nil))
	tb.Cleanup(func() { _ = relay.Close(); web.Close() })
	return wire.Server{Addr: listener.Addr().String(), Key: wire.Key(public)},
		wire.Server{Addr: "ws" + strings.TrimPrefix(web.URL, "http"), Key: wire.Key(public)}
}

// startProxy returns a proxy that wants a password.
func startProxy(t *testing.T) *url.URL {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Proxy-Authorization") != "Basic YW5uOnNlc2FtZQ==" {
			w.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		far, err := new(net.Dialer).DialContext(r.Context(), "tcp", r.Host)
		if err != nil {
			return
		}
		near, _, _ := http.NewResponseController(w).Hijack()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
		_, _ = io.Copy(near, far)
		_ = near.Close()
	}))
	t.Cleanup(proxy.Close)
	return &url.URL{Scheme: "http", Host: proxy.Listener.Addr().String(), User: url.UserPassword("ann", "sesame")}
}

func connect(tb testing.TB, path wire.Path, proxy *url.URL) (*Manager, chan Event) {
	events := make(chan Event, 16)
	m := New(Config{NoDiscovery: true, NoPunching: true, Handle: func(e Event) { events <- e }})
	tb.Cleanup(m.Close)
	m.dialer.Proxy = http.ProxyURL(proxy)
	m.Want([]wire.Path{path})
	if e := <-events; !e.Up {
		tb.Fatal(m.Info())
	}
	return m, events
}

func TestEveryCarrierDeliversBeforeClose(t *testing.T) {
	overTLS, overWebSocket := startRelay(t)
	proxy := startProxy(t)
	for i, c := range []struct {
		server wire.Server
		proxy  *url.URL
	}{{overTLS, nil}, {overTLS, proxy}, {overWebSocket, nil}, {overWebSocket, proxy}} {
		path := wire.Path{Role: wire.Relay, Server: c.server, Channel: wire.Name{byte(i)}}
		sender, _ := connect(t, path, c.proxy)
		_, events := connect(t, path, c.proxy)
		sender.flush = time.Hour
		sender.Send(path, &wire.Packet{Data: make([]byte, wire.MaxData)})
		sender.Close()
		select {
		case e := <-events:
			if p, ok := e.Message.(*wire.Packet); !ok || len(p.Data) != wire.MaxData {
				t.Errorf("carrier %d: got %T", i, e.Message)
			}
		case <-time.After(10 * time.Second):
			t.Errorf("carrier %d: nothing arrived", i)
		}
	}
}

func TestProxyRefusalNamesTheProxyAndNoPassword(t *testing.T) {
	relay, _ := startRelay(t)
	proxy := startProxy(t)
	proxy.User = url.UserPassword("ann", "hunter2")
	_, err := transport.Dialer{Proxy: http.ProxyURL(proxy)}.Connect(context.Background(), relay, wire.Name{})
	if e, ok := errors.AsType[*transport.Error](err); !ok || e.Stage != transport.StageProxy ||
		!strings.Contains(err.Error(), "407") || strings.Contains(err.Error(), "hunter2") {
		t.Fatal(err)
	}
}

// Run with -benchtime 5000x: a longer run measures only receiveRate.
func BenchmarkRelayedRoundTrip(b *testing.B) {
	relay, _ := startRelay(b)
	path := wire.Path{Role: wire.Relay, Server: relay}
	x, toX := connect(b, path, nil)
	y, toY := connect(b, path, nil)
	packet := &wire.Packet{Data: make([]byte, 600)}
	for b.Loop() {
		x.Send(path, packet)
		<-toY
		y.Send(path, packet)
		<-toX
	}
}

// BenchmarkIdleConnection counts both ends' memory, since they share a process.
func BenchmarkIdleConnection(b *testing.B) {
	relay, _ := startRelay(b)
	inUse := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc + m.StackInuse)
	}
	before, n := inUse(), 0
	for b.Loop() {
		n++
		connect(b, wire.Path{Role: wire.Relay, Server: relay, Channel: wire.Name{byte(n), byte(n >> 8)}}, nil)
	}
	b.ReportMetric((inUse()-before)/float64(n), "B/conn")
}

func TestAProxysAcknowledgementIsNotTheServers(t *testing.T) {
	relay, _ := startRelay(t)
	conn, err := transport.Dialer{Proxy: http.ProxyURL(startProxy(t))}.Connect(t.Context(), relay, wire.Name{})
	if err != nil {
		t.Fatal(err)
	}
	s := newSession(conn, nil)
	defer s.fail(net.ErrClosed)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.onlyCalls = true; s.callArrived() {
		t.Error("a call counts as a test of the tunnel")
	}
}
