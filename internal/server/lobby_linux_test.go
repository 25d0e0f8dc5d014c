package server

import "testing"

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
