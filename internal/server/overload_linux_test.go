package server

import (
	"math"
	"net"
	"testing"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/wire"
)

func TestOnlyAnOverloadedServerShedsAndOnlyDialsThatCanWait(t *testing.T) {
	for name, overload := range map[string]func(*rig){
		"behind":      func(r *rig) { r.datagrams.Load().behindUntil.Store(math.MaxInt64) },
		"nearly full": func(r *rig) { r.join(1); r.join(2) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "tcp", Config{Limits: Limits{Conns: 4}})
			r.ServeDatagrams(udpport.Plain(must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))), t.TempDir())
			defer r.Close() // before its folder goes
			joins := func(canWait bool) bool {
				dialer := transport.Dialer{AsksTicket: true, CanWait: canWait}
				c, err := dialer.Connect(t.Context(), wire.Server{Addr: r.addr, Key: wire.Key(testKey[32:])}, wire.Name{})
				if err == nil {
					t.Cleanup(func() { _ = c.Close() })
				}
				return err == nil
			}
			if !joins(true) {
				t.Fatal("a calm server shed a dial")
			}
			if overload(r); joins(true) || count(r.metrics.refused.canWait.counter) != 1 {
				t.Error("a dial that can wait was not shed")
			}
			if !joins(false) {
				t.Error("a dial that cannot wait was shed")
			}
		})
	}
}
