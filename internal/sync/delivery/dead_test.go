package delivery

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// When every relay dies, each device tries its spare ones in turn, and all devices do so at once.
func TestASpareRelayThatIsDeadCostsOneDial(t *testing.T) {
	r := newRig(t, 1, 0)
	s := r.servers[0]
	s.path.Role = wire.Relay
	r.start(0)
	r.pass(time.Minute)
	tries, dials := 0, r.dials
	r.lose, r.noTCP = func(bool, []byte) bool { tries++; return true }, true
	r.Want([]Want{{Path: s.path, Use: Hold}})
	r.step()
	r.Closed(s.path)
	r.wantAll()
	r.pass(5 * time.Second)
	r.expect(r.dials-dials == 1 && tries > 0 && tries <= 4, "%d dials and %d datagrams", r.dials-dials, tries)
}

// A mailbox that is overloaded can pass for dead, and the tries of all who take it so would keep it overloaded.
func TestADeadMailboxIsTriedSeldomWhileAnotherWorks(t *testing.T) {
	r := newRig(t, 2, 0)
	r.start(0)
	r.current(trip)
	s := r.servers[0]
	s.misses, r.noTCP = 1000, true
	r.pass(askEvery + 5*time.Second)
	before := s.misses
	r.pass(time.Minute)
	r.expect(s.downs > 0 && before-s.misses <= 5, "it was down %d times, and tried %d times in a minute", s.downs, before-s.misses)
	s.misses = 0
	s.counter++
	r.current(promise)
}
