package delivery

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// A server with a crowd's tickets to replace may be the only path that delivers, so nothing puts off the dial for a new one.
func TestAnIdleDeviceSoonReplacesALostTicket(t *testing.T) {
	r, s := awake(t)
	r.boot(s)
	s.SetKeys(map[datagram.Day]datagram.Key{0: {2}}, 0)
	s.counter++
	took := r.current(time.Hour)
	r.expect(took <= promise && s.downs == 0, "it was current after %v, and down %d times", took, s.downs)
	r.expectDials(1)
}

func TestWhatTheOwnerWaitsForReplacesALostTicketAtOnce(t *testing.T) {
	for name, need := range map[string]func(*rig, *server){
		"a wake": func(r *rig, _ *server) { r.stop(); r.start(0) },
		"an edit": func(r *rig, s *server) {
			s.asked = &wire.ReadBox{}
			r.Send(s.path, &wire.CheckIn{Upload: []wire.Part{{Data: []byte("an edit")}}})
		},
	} {
		r, s := awake(t)
		r.boot(s)
		s.SetKeys(map[datagram.Day]datagram.Key{0: {2}}, 0)
		need(r, s)
		r.step()
		r.pass(time.Second)
		r.expect(r.handshakes == 1, "%s made %d handshakes", name, r.handshakes)
	}
}

func TestAFirstReadStaysUrgentUntilItsAnswerIsWhole(t *testing.T) {
	r := newRig(t, 1, 0)
	piece := loseNth(false, 3)
	r.lose = func(up bool, b []byte) bool { return piece(up, b) || datagram.TypeOf(b) == datagram.TypeRequest }
	r.servers[0].size = 9000
	r.start(0)
	r.current(4 * trip)
}

func TestOnlyWhatTheOwnerWaitsForIsUrgent(t *testing.T) {
	r := newRig(t, 1, 0)
	s, last := r.servers[0], datagram.Type(0)
	r.lose = func(_ bool, b []byte) bool {
		if datagram.IsRequest(b) {
			last = datagram.TypeOf(b)
		}
		return false
	}
	r.start(0)
	r.current(time.Second)
	r.expect(last == datagram.TypeUrgent, "a first read is of type %x", last)
	for _, c := range []struct {
		parts []wire.Part
		want  datagram.Type
	}{{nil, datagram.TypeRequest}, {[]wire.Part{{Data: []byte("an edit")}}, datagram.TypeUrgent}} {
		s.asked = &wire.ReadBox{}
		r.Send(s.path, &wire.CheckIn{Upload: c.parts})
		r.step()
		r.pass(time.Second)
		r.expect(last == c.want, "a check-in with %d parts is of type %x", len(c.parts), last)
	}
	r.expectDials(0)
}
