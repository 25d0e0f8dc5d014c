package server

import (
	"net/netip"
	"testing"
)

func TestAStrangerDoesNotWaitBehindAnAddressesCrowd(t *testing.T) {
	s, waiting := newCrowd(t, Limits{}), new(lobby)
	crowd := func() {
		for range 2000 {
			waiting.enter(&socket{conn: s.knock("192.0.2.1")})
		}
	}
	crowd()
	alone := &socket{conn: s.knock("192.0.2.2")}
	waiting.enter(alone)
	crowd()
	for range len(waiting.lines) {
		waiting.leave(waiting.call(0))
	}
	if alone.queued != nil {
		t.Error("it still waits")
	}
}

func TestAHandshakeIsNotPassedOverForEver(t *testing.T) {
	s, waiting := newCrowd(t, Limits{}), new(lobby)
	first := &socket{conn: s.knock(stranger(0))}
	waiting.enter(first)
	for i := range 10 {
		waiting.enter(&socket{conn: s.knock(stranger(1 + i))})
		waiting.serve(waiting.call(s.now() + handshakeGrace))
	}
	if first.queued != nil {
		t.Error("it still waits")
	}
}

func TestDialsForATicketGetOneTurnInEightAndDoNotWaitLong(t *testing.T) {
	s, waiting := newCrowd(t, Limits{}), new(lobbies)
	for i := range 200 {
		dial := &socket{conn: s.knock(stranger(i)), forTicket: i%2 == 0}
		waiting.of(dial).enter(dial)
	}
	forTickets := 0
	for range 10 * ticketsEvery {
		dial := waiting.call(0)
		if waiting.of(dial).serve(dial); dial.forTicket {
			forTickets++
		}
	}
	if forTickets != 10 || waiting.overdue(0) != nil {
		t.Errorf("they got %d turns of %d, or one is overdue at once", forTickets, 10*ticketsEvery)
	}
	late := s.now() + handshakeGrace
	for dial := waiting.overdue(late); dial != nil; dial = waiting.overdue(late) {
		waiting.tickets.leave(dial)
		forTickets++
	}
	if forTickets != 100 {
		t.Errorf("%d of 100 were served or sent away", forTickets)
	}
}

func TestAnAddressThatFloodsWithDialsForTicketsIsTurnedAwayAlone(t *testing.T) {
	s := newCrowd(t, Limits{})
	a := &acceptor{server: s.Server, loops: []*loop{{}}}
	for i := range 300 {
		dial := &socket{conn: s.knock("192.0.2.1"), forTicket: true}
		if a.loops[0].waiting.tickets.enter(dial); i > household {
			dial.came -= ticketsWait
		} else {
			a.loops[0].waiting.tickets.serve(dial)
		}
	}
	if !a.ticketsQueue(netip.MustParseAddr("192.0.2.1")) || a.ticketsQueue(netip.MustParseAddr("192.0.2.2")) {
		t.Error("the flood was let in, or a stranger kept out")
	}
}
