package server

import (
	"math"
	"net"
	"testing"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/wire"
)

// withFourPlaces returns a server that takes datagrams, and a way to dial it.
func withFourPlaces(t *testing.T) (r *rig, joins func(canWait bool) bool) {
	r = newRig(t, "tcp", Config{Limits: Limits{Conns: 4}})
	r.ServeDatagrams(udpport.Plain(must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))), t.TempDir())
	return r, func(canWait bool) bool {
		dialer := transport.Dialer{AsksTicket: true, CanWait: canWait}
		c, err := dialer.Connect(t.Context(), wire.Server{Addr: r.addr, Key: wire.Key(testKey[32:])}, wire.Name{})
		if err == nil {
			t.Cleanup(func() { _ = c.Close() })
		}
		return err == nil
	}
}

func TestOnlyAnOverloadedServerShedsAndOnlyDialsThatCanWait(t *testing.T) {
	for name, overload := range map[string]func(*rig){
		"behind": func(r *rig) { r.datagrams.Load().behindUntil.Store(math.MaxInt64) },
		"nearly full, and dialled by a crowd": func(r *rig) {
			r.join(1)
			r.join(2)
			for range 100 {
				r.sheds()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, joins := withFourPlaces(t)
			defer r.Close() // before its folder goes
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

func TestAnIdleServerThatIsNearlyFullTakesALoneDialThatCanWait(t *testing.T) {
	r, joins := withFourPlaces(t)
	defer r.Close() // before its folder goes
	r.join(1)
	r.join(2)
	r.join(3)
	if !joins(true) {
		t.Error("the dial was shed")
	}
}
