package browser

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/wasmtest"
	"keystead.example/keystead/lab/webdriver"
)

func TestABrowserNeedsAWebSocketOnlyAtItsGateway(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	site := wasmtest.Serve(t)
	webdriver.InEach(t, func(t *testing.T, kind webdriver.Kind) {
		list, returned := startGateway(t)
		pairAndSync(t, site.Open(kind.Start(t, wasmtest.NoProxy(t), t.TempDir())), list)
		if returned.Load() == 0 {
			t.Error("no datagram came back to the browser")
		}
	})
}

// startGateway returns the list of a gateway with a WebSocket and a mailbox without, and counts the datagrams that go back by WebSocket.
func startGateway(t *testing.T) (_ []byte, returned *atomic.Int32) {
	public, key, _ := ed25519.GenerateKey(nil)
	list, signed, returned := new(serverlist.List), make(chan struct{}), new(atomic.Int32)
	publisher := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-signed:
			_, _ = w.Write(list.Marshal())
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(publisher.Close)
	serve := func(o servercmd.Options) []wire.Server {
		ctx, stop := context.WithCancel(context.Background())
		ready, done := make(chan wire.Server, 1), make(chan error, 1)
		o.Dir, o.Listen, o.Drain, o.Ready = t.TempDir(), "127.0.0.1:0", time.Millisecond, func(s wire.Server) { ready <- s }
		go func() { done <- servercmd.Run(ctx, o); close(ready) }()
		t.Cleanup(func() { stop(); must(0, <-done) })
		return []wire.Server{<-ready}
	}
	var front *httptest.Server
	list.Mailboxes = serve(servercmd.Options{Role: wire.Mailbox})
	list.Relays = serve(servercmd.Options{
		Role: wire.Relay, Follow: fmt.Sprintf("%s/#%x", publisher.URL, public), GatewayAllow: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")},
		Serving: func(s *server.Server) {
			front = httptest.NewServer(forwardedFor(s.WebSocket([]netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")})))
		},
		Intercept: func(c server.Client) server.Interceptor { return counter{c, returned} },
	})
	t.Cleanup(front.Close)
	list.Relays[0].Also = strings.Replace(front.URL, "http", "ws", 1)
	list.SetTraits(wire.Relay, list.Relays[0].Key, serverlist.Traits{Can: []string{serverlist.Gateway}})
	list.Sign(key, time.Now())
	close(signed)
	return list.Marshal(), returned
}

// forwardedFor gives WebSockets an address that tells them from the laptop, which is on loopback.
func forwardedFor(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Set("X-Forwarded-For", "192.0.2.1")
		next.ServeHTTP(w, r)
	})
}

type counter struct {
	client   server.Client
	returned *atomic.Int32
}

func (counter) Inbound(m wire.Message) wire.Message { return m }
func (counter) Closed()                             {}

func (c counter) Outbound(m wire.Message) wire.Message {
	if back, ok := m.(*wire.Forwarded); ok && back.Data != nil && !c.client.Source().Exempt() {
		c.returned.Add(1)
	}
	return m
}
