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
		waiting.leave(waiting.call())
	}
	if alone.queued != nil {
		t.Error("it still waits")
	}
}
