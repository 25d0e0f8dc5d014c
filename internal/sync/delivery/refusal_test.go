package delivery

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// loseKeys restarts every server without the key of its tickets.
func (r *rig) loseKeys(crowded bool) {
	for _, s := range r.servers {
		r.boot(s)
		s.SetKeys(map[datagram.Day]datagram.Key{0: {2}}, 0)
		s.sheds = crowded
	}
}

func (r *rig) refusals() (n uint64) {
	for _, s := range r.servers {
		n += s.Counts.Refused
	}
	return n
}

func TestALostKeyCostsAnIdleDeviceOneRefusalOneBriefConnectionAndOneRead(t *testing.T) {
	r, s := awake(t)
	r.loseKeys(false)
	r.requests = 0
	r.deposit(s)
	r.current(askEvery + time.Second)
	r.expect(r.refusals() == 1 && r.handshakes == 1 && r.requests == 1, "%d refusals, %d handshakes and %d requests", r.refusals(), r.handshakes, r.requests)
	r.expect(s.leased && !s.joined && len(s.writes) == 0 && s.downs == 0, "the connection was kept or used, or the path went down")
	r.deposit(s)
	r.current(2 * trip)
}

func TestAnIdleDeviceLeavesACrowdedMailboxAloneAndIsBackWithinThePromise(t *testing.T) {
	for seed := range 20 {
		r := newRig(t, 1, seed)
		s := r.servers[0]
		r.start(0)
		r.pass(2 * time.Second)
		r.loseKeys(true)
		s.crowded = seed%2 == 0
		r.pass(90 * time.Second)
		r.expect(r.refusals() <= 5 && r.dials <= seed%2*5 && r.handshakes == 0 && s.downs == 0, "%d refusals, %d dials, %d handshakes and %d downs", r.refusals(), r.dials, r.handshakes, s.downs)
		s.sheds, s.crowded = false, false
		r.deposit(s)
		r.current(askEvery + time.Second)
	}
}

func TestAReturningDevicePressesForTwoTicketsOfSix(t *testing.T) {
	r := newRig(t, 6, 0)
	r.loseKeys(true)
	r.start(0)
	r.pass(4 * trip)
	r.expect(r.handshakes == 1, "%d handshakes at once", r.handshakes)
	r.pass(10 * time.Second)
	read := 0
	for _, s := range r.servers {
		r.expect(!s.joined, "a connection was kept")
		read += min(len(s.answers), 1)
	}
	r.expect(read == firstTickets && r.handshakes == firstTickets && r.refusals() == 6, "%d mailboxes read, with %d handshakes and %d refusals", read, r.handshakes, r.refusals())
}

func TestAnEditOrASyncDoesNotWaitForItsTurnAtATicket(t *testing.T) {
	for name, press := range map[string]func(*rig, *server){
		"edit": func(r *rig, s *server) {
			checkIn := &wire.CheckIn{Upload: []wire.Part{{Data: []byte("edit")}}}
			s.asked = checkIn.Read()
			r.Send(s.path, checkIn)
		},
		"sync": func(r *rig, _ *server) { r.Hurry() },
	} {
		t.Run(name, func(t *testing.T) {
			r, s := awake(t)
			r.loseKeys(true)
			r.pass(askEvery)
			r.expect(r.dials == 1 && r.handshakes == 0, "%d dials and %d handshakes", r.dials, r.handshakes)
			press(r, s)
			r.step()
			r.deposit(s)
			r.current(4 * trip)
		})
	}
}

func TestAMailboxThatTurnsAwayEveryDialForATicketGetsAnOrdinaryOne(t *testing.T) {
	r, s := awake(t)
	r.loseKeys(true)
	r.deposit(s)
	r.current((mostSheds + 2) * askEvery)
}

func TestAMailboxThatRefusesEveryTicketCannotDrawAHandshakeForEach(t *testing.T) {
	r, s := awake(t)
	for i := range 600 {
		s.SetKeys(map[datagram.Day]datagram.Key{0: {3, byte(i), byte(i >> 8)}}, 0)
		r.deposit(s)
		r.pass(100 * time.Millisecond)
	}
	r.expect(r.handshakes <= 4, "%d handshakes in a minute", r.handshakes)
}

func TestADeviceWhoseFirstDialsFailedStillPressesForItsFirstTicket(t *testing.T) {
	r := newRig(t, 1, 0)
	r.loseKeys(true)
	r.servers[0].crowded, r.noTCP = true, true
	r.start(0)
	r.pass(9 * time.Second)
	r.noTCP = false
	r.current(redialGap + time.Second)
}

func TestAGatewayCannotPutADialForATicketOff(t *testing.T) {
	for _, indirect := range []bool{false, true} {
		r, s := awake(t)
		l := r.line(s.path)
		l.indirect, l.flight, l.since = indirect, new(flight), r.now
		if r.takeRefusal(l, true); r.needsConnection(l) != indirect {
			t.Errorf("through a gateway: %v; dialled: %v", indirect, !indirect)
		}
	}
}
