package server

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/coder/websocket"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/gateway"
)

var listedTarget = wire.TargetOf(wire.Relay, wire.Key(testKey[ed25519.SeedSize:]))

// newGateway returns a private relay with wss:// on its port, which may send only to another on loopback.
func newGateway(t *testing.T, far *rig) *rig {
	list := &serverlist.List{Relays: []wire.Server{{Addr: far.addr, Key: wire.Key(testKey[ed25519.SeedSize:])}}}
	r := &rig{t: t}
	config := Config{Key: testKey, Access: Access{Tokens: []string{"secret"}}}
	config.Web, r.web = webSite(t)
	r.Server = must(New(config))
	r.ServeGateway(gateway.Config{
		Dir: t.TempDir(), List: func() *serverlist.List { return list }, Allowed: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")},
		Port:   udpport.Plain(must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))),
		LookUp: transport.LookUp, Dial: transport.NetDialer().DialContext, Logger: slog.New(slog.DiscardHandler),
	}, nil)
	ln := must(Listen(t.Context(), "127.0.0.1:0"))
	r.addr = ln.Addr().String()
	go func() { _ = r.Serve(ln) }()
	t.Cleanup(func() { _ = r.Close() })
	return r
}

func (r *rig) tunnel(asked wire.Tunnel) (*peer, error) {
	ws, _, err := websocket.Dial(r.t.Context(), "wss://"+r.addr+"?"+asked.Query(), &websocket.DialOptions{HTTPClient: r.web}) //nolint:bodyclose // Dial closes it.
	if err != nil {
		return nil, err
	}
	r.t.Cleanup(func() { _ = ws.CloseNow() })
	nc := websocket.NetConn(r.t.Context(), ws, websocket.MessageBinary)
	_ = nc.SetDeadline(time.Now().Add(patience))
	return r.shake(nc)
}

func (p *peer) exchange(m wire.Message) (wire.Message, error) {
	if _, err := p.Write(wire.Append(nil, m)); err != nil {
		return nil, err
	}
	return wire.Read(p.in)
}

func TestATunnelNeedsTheTokenAndAListedServerAndEndsWithItsAccess(t *testing.T) {
	t.Parallel()
	far := newRig(t, "tcp", Config{})
	r, pass := newGateway(t, far), wire.TokenID("secret")
	for name, asked := range map[string]wire.Tunnel{"no token": {To: listedTarget}, "no such server": {Pass: pass}} {
		if _, err := r.tunnel(asked); err == nil {
			t.Errorf("a tunnel is made with %s", name)
		}
	}
	if far.Connections() != 0 {
		t.Error("the gateway has dialled for one that it refused")
	}
	for name, end := range map[string]func(){
		"its token is withdrawn": func() { r.SetAccess(Access{Tokens: []string{"other"}}) },
		"the relay drains": func() {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			if _ = r.Shutdown(ctx); ctx.Err() != nil {
				t.Error("a tunnel holds up the draining")
			}
		},
	} {
		r = newGateway(t, far)
		p := must(r.tunnel(wire.Tunnel{To: listedTarget, Pass: pass}))
		// The far server wants no token, so this Welcome is not the gateway's own.
		if _, ok := must(p.exchange(&wire.Hello{Version: wire.Version})).(*wire.Welcome); !ok || r.gate.tunnels.Load() != 1 {
			t.Fatal("the tunnel does not lead to the server")
		}
		end()
		if m, err := wire.Read(p.in); err == nil || isTimeout(err) {
			t.Errorf("when %s, a tunnel gives %v, %v", name, m, err)
		}
	}
}

func isTimeout(err error) bool { return errors.Is(err, context.DeadlineExceeded) }

func TestAServerThatIsNoGatewaySaysSoAndServesOn(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		p := must(start(Config{}).dial())
		must(p.exchange(&wire.Hello{Version: wire.Version}))
		if m, ok := must(p.exchange(&wire.Forward{Flow: 7, To: listedTarget, Data: []byte{1}})).(*wire.Forwarded); !ok || m.Flow != 7 || m.Data != nil {
			t.Errorf("it answers %v", m)
		}
		if _, ok := must(p.exchange(&wire.Ping{})).(*wire.Pong); !ok {
			t.Error("it has ended the connection")
		}
	})
}
