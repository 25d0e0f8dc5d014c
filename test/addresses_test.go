package keystead_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

func TestDevicesPairAndSyncAtAServersSecondAddressAndLeaveItsWebSocketAlone(t *testing.T) {
	const dead, web = "127.0.0.1:1", "127.0.0.1:2"
	virtual(t, func(t *testing.T) {
		w := newWorld(t, 0, 0)
		list := serverlist.List{Serial: 1, Relays: []wire.Server{w.serve(wire.Relay)}, Mailboxes: []wire.Server{w.serve(wire.Mailbox)}}
		for _, s := range []*wire.Server{&list.Relays[0], &list.Mailboxes[0]} {
			s.Addr, s.Also = "wss://"+web+"/", dead+" "+s.Addr
		}
		w.list = list.Marshal()
		laptop, phone := w.create("laptop"), w.blank()
		laptop.Connect()
		var webSockets atomic.Int32
		dial := phone.options.Network.Dial
		phone.options.Network.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr == web {
				webSockets.Add(1)
			}
			return dial(ctx, network, addr)
		}
		w.list = nil // The code alone must lead it there.
		w.pair(laptop, phone, "phone").Connect()
		w.converge(laptop, phone)
		if n := webSockets.Load(); n > 0 {
			t.Errorf("it dialled a WebSocket %d times", n)
		}
	})
}
