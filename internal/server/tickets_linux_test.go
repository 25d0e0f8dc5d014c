package server

import (
	"math"
	"net"
	"testing"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

func TestAServerKnowsADialForATicketByItsHello(t *testing.T) {
	r := newRig(t, "tcp", Config{})
	for i, forTicket := range []bool{false, true} {
		channel, dialer := wire.Name{byte(i + 1)}, transport.Dialer{AsksTicket: true, ForTicket: forTicket}
		c := must(dialer.Connect(t.Context(), wire.Server{Addr: r.addr, Key: wire.Key(testKey[32:])}, channel))
		t.Cleanup(func() { _ = c.Close() })
		if got := r.hub.list(channel)[0].link.(*socket).forTicket; got != forTicket {
			t.Errorf("the dial is for a ticket: %v; the server takes it for one: %v", forTicket, got)
		}
	}
}

func TestAQueueForTicketsIsNoticedWhileHandshakesRest(t *testing.T) {
	s := newCrowd(t, Limits{})
	d := &datagrams{server: s.Server}
	d.behindUntil.Store(math.MaxInt64)
	s.datagrams.Store(d)
	defer s.datagrams.Store(nil) // It has no port to close.
	l := &loop{server: s.Server, restUntil: time.Hour, retry: time.NewTimer(time.Hour)}
	if l.startHandshakes(); s.ticketsQueueUntil.Load() != 0 {
		t.Fatal("an empty lobby counts as a queue")
	}
	dial := &socket{conn: s.knock(stranger(0)), loop: l, fd: -1, forTicket: true}
	l.waiting.tickets.enter(dial)
	dial.came -= ticketsCrowd
	if l.startHandshakes(); s.ticketsQueueUntil.Load() == 0 {
		t.Error("the queue was not noticed")
	}
}

func TestRefusalsTellOfAQueueForTicketsUnlessTheRequestIsUrgent(t *testing.T) {
	r, port := newRig(t, "tcp", Config{}), must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	r.ServeDatagrams(udpport.Plain(port), t.TempDir())
	defer r.Close() // before its folder goes
	device := must(net.Dial("udp", port.LocalAddr().String()))
	defer device.Close()
	for _, c := range []struct {
		queueUntil int64
		sent, want datagram.Type
	}{
		{0, datagram.TypeRequest, datagram.TypeRefused},
		{math.MaxInt64, datagram.TypeRequest, datagram.TypeCrowded},
		{math.MaxInt64, datagram.TypeUrgent, datagram.TypeRefused},
	} {
		r.ticketsQueueUntil.Store(c.queueUntil)
		b := make([]byte, 500) // Its ticket is unknown.
		b[0] = byte(c.sent)
		must(device.Write(b))
		must(0, device.SetReadDeadline(time.Now().Add(patience)))
		if got := datagram.TypeOf(b[:must(device.Read(b))]); got != c.want {
			t.Errorf("%+v: the answer has the type %d", c, got)
		}
	}
}
