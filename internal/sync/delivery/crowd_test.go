package delivery

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

func TestAServerThatFallsBehindIsDialledOnlyForAnEdit(t *testing.T) {
	for dials, upload := range [][]wire.Part{nil, {{Data: []byte("an edit")}}} {
		r, s := awake(t)
		r.lose, s.asked = loseAll, &wire.ReadBox{}
		r.Send(s.path, &wire.CheckIn{Upload: upload})
		r.step()
		r.pass(3 * time.Second)
		r.lose = nil
		r.pass(4 * time.Second)
		r.expect(len(s.answers) == 2, "the check-in was not answered")
		r.expectDials(dials)
	}
}

func TestWhatCanWaitStillFallsBackToAConnection(t *testing.T) {
	r, s := awake(t)
	r.lose, s.asked = loseAll, &wire.ReadBox{}
	r.Send(s.path, &wire.CheckIn{})
	r.step()
	r.pass(dialCrowdedAfter + time.Second)
	r.expect(len(s.answers) == 2, "the check-in was not answered")
}

// regular returns a device that is about to start, and whose mailboxes answered its datagrams at its last visit.
func regular(t *testing.T, servers int) *rig {
	r := newRig(t, servers, 0)
	r.start(0)
	r.current(trip)
	r.stop()
	r.servers[0].size = 2000
	return r
}

func TestMailboxesThatAreAllSlowToAnswerAreNotDialledAtOnce(t *testing.T) {
	r := regular(t, 6)
	r.delay = func(bool, []byte) time.Duration { return 500 * time.Millisecond }
	r.start(0)
	r.current(dialBusyAfter)
	r.expectDials(0)
}

func TestASilentMailboxIsSparedWhileFullDatagramsComeFromAnother(t *testing.T) {
	for _, cutOff := range []bool{false, true} {
		r := regular(t, 2)
		if r.start(0); cutOff {
			r.lose, r.noTCP = loseAll, true
			r.pass(10 * time.Minute)
			r.lose, r.noTCP, r.dials = nil, false, 0
			r.NetworkChanged(0)
			r.step()
		}
		r.servers[1].deaf = true
		r.pass(2 * time.Second)
		r.servers[1].deaf = false
		r.current(2 * time.Second)
		r.expectDials(0)
	}
}

func TestAPortThatIsNewlyFilteredIsFound(t *testing.T) {
	for name, visit := range map[string]time.Duration{"a long visit": dialKnownAfter + 4*trip, "a short one": time.Second} {
		r := regular(t, 2)
		r.servers[1].deaf = true
		r.start(0)
		r.pass(visit)
		r.expect(len(r.servers[1].answers) > 0 || visit < dialKnownAfter, "%s did not read it", name)
		r.stop()
		r.start(0)
		r.current(dialBusyAfter + 3*trip)
	}
}

func TestASyncFindsAFilteredPortInTime(t *testing.T) {
	for _, over := range []bool{false, true} {
		r := regular(t, 2)
		r.servers[1].deaf = true
		r.start(0)
		if done := r.Hurry(); over {
			done()
		}
		r.step()
		r.pass(dialBusyAfter + 4*trip)
		r.expect(len(r.servers[1].answers) > 0 != over, "with the sync over: %v, it answered %d times", over, len(r.servers[1].answers))
	}
}

func TestARegularVisitorThatLosesDatagramsFallsBack(t *testing.T) {
	for network, limit := range []time.Duration{dialBusyAfter + 3*trip, 3*(trip*5/4+slack) + 3*trip} {
		r := regular(t, 3)
		r.lose = loseAll
		r.start(Network(network))
		r.current(limit)
	}
	r := regular(t, 3)
	r.lose = func(_ bool, b []byte) bool { return len(b) > 1100 }
	r.start(0)
	r.current(dialBusyAfter + 3*trip)
}

func TestOthersFullDatagramsDoNotStretchThePromise(t *testing.T) {
	for idle := time.Duration(0); idle < 2*askEvery; idle += time.Second {
		r := regular(t, 2)
		r.start(0)
		r.current(trip)
		r.pass(idle)
		hidden := r.servers[1]
		hidden.deaf = true
		hidden.counter++
		for range promise / time.Second {
			r.deposit(r.servers[0])
			r.pass(time.Second)
		}
		r.expect(hidden.read == hidden.counter, "news that came %v into a visit was not read in time", idle)
	}
}

func TestAServerThatIsSparedADialIsSparedRepeatsToo(t *testing.T) {
	r, s := awake(t)
	tries := 0
	r.lose = func(bool, []byte) bool { tries++; return true }
	r.Send(s.path, &wire.Packet{Data: []byte("a call")})
	r.step()
	r.pass(2200 * time.Millisecond)
	r.expect(tries == 3, "%d tries", tries)
}

// In the sudden storm a mailbox has room for a connection from one in five of its devices.
func TestMailboxesThatDropMostDatagramsAreSeldomConnectedTo(t *testing.T) {
	const devices, mailboxes = 50, 6
	connections, dials := 0, 0
	for seed := range devices {
		r := newRig(t, mailboxes, seed)
		r.start(0)
		r.current(trip)
		r.stop()
		for _, s := range r.servers {
			s.size, s.sheds = 2000, true
		}
		r.lose = func(up bool, _ []byte) bool { return up && r.random.IntN(5) > 0 }
		r.start(0)
		r.current(promise)
		connections, dials = connections+r.handshakes, dials+r.dials
	}
	t.Logf("%d of %d paths got a connection, by %d dials", connections, devices*mailboxes, dials)
	if connections > devices*mailboxes/5 || dials > devices*mailboxes*7/10 { // A dial that is shed still costs an accept.
		t.Fail()
	}
}

func TestAFilteredMailboxIsReadBeforeARoundGivesItUp(t *testing.T) {
	const roundWaits = 2 * time.Second
	r := regular(t, 2)
	r.servers[1].deaf = true
	r.start(0)
	defer r.Hurry()()
	r.step()
	r.pass(roundWaits - trip/2)
	if len(r.servers[1].answers) == 0 {
		t.Errorf("at a round trip of %v, it has under half of one to spare", trip)
	}
}

// turnedAway returns a device whose ask has been lost, and whose dial has then been shed. Another server answers.
func turnedAway(t *testing.T) (*rig, *server) {
	r := newRig(t, 2, 0)
	r.start(0)
	r.current(trip)
	r.pass(2 * time.Second)
	s := r.servers[0]
	s.deaf, s.sheds = true, true
	r.pass(askEvery + time.Second)
	r.expectDials(1)
	return r, s
}

func TestADialThatIsShedLeavesThePathUp(t *testing.T) {
	r, s := turnedAway(t)
	r.pass(shedFor / 2)
	s.deaf = false
	r.pass(time.Minute)
	r.expect(s.downs == 0 && len(s.answers) == 1, "it went down %d times, and was read %d", s.downs, len(s.answers))
	r.expectDials(1)
}

func TestADeviceThatIsShedGetsAConnectionIfNoDatagramPasses(t *testing.T) {
	r, s := turnedAway(t)
	s.counter++
	r.current(2*shedFor + 4*trip)
	r.expectDials(2)
}

func TestWhatTheOwnerWaitsForIsNotShed(t *testing.T) {
	for name, need := range map[string]func(*rig, *server){
		"a sync": func(r *rig, _ *server) { r.Hurry() },
		"an edit": func(r *rig, s *server) {
			s.asked = &wire.ReadBox{}
			r.Send(s.path, &wire.CheckIn{Upload: []wire.Part{{Data: []byte("an edit")}}})
		},
		"a letter":   func(r *rig, s *server) { r.Send(s.path, &wire.Packet{Data: make([]byte, 2000)}) },
		"a download": func(r *rig, s *server) { r.Send(s.path, &wire.FetchRange{}) },
	} {
		r, s := turnedAway(t)
		need(r, s)
		r.step()
		r.pass(dialBusyAfter)
		r.expect(r.handshakes == 1, "%s made %d handshakes", name, r.handshakes)
	}
}

func TestAnOverloadedServerIsAskedAndNotPinged(t *testing.T) {
	r, s := turnedAway(t)
	s.deaf = false
	r.pass(askEvery / 2)
	s.misses, r.requests = 3, 0
	r.pass(askEvery)
	r.expect(r.requests == 0 && r.lines[0].since == 0, "it took %d requests, or was never heard", r.requests)
}

func TestAMailboxThatMissesAFewAsksIsNotPinged(t *testing.T) {
	r, s := awake(t)
	r.pass(askEvery / 2)
	s.misses, r.requests = 2, 0
	r.pass(askEvery)
	r.expect(s.misses == 0 && r.requests == 0 && r.lines[0].since == 0, "it took %d requests, or was never heard", r.requests)
}

func TestAShedDialDoesNotStretchThePromise(t *testing.T) {
	for _, sheds := range []bool{false, true} {
		r, s := awake(t)
		r.lose, s.sheds = loseAll, sheds
		s.counter++
		took := r.current(2 * promise)
		r.expect(took <= promise, "with dials shed: %v, the news was read after %v", sheds, took)
	}
}

// A queue that never empties holds each datagram for about this long.
func TestAMailboxThatIsBehindIsAskedOnlyOnce(t *testing.T) {
	r, s := awake(t)
	r.delay = func(up bool, _ []byte) time.Duration { return map[bool]time.Duration{true: 300 * time.Millisecond}[up] }
	const beats = 10
	before := s.Counts.Asks
	r.pass(beats * askEvery)
	r.expect(s.Counts.Asks-before == beats, "%d asks in %d beats", s.Counts.Asks-before, beats)
	r.expectDials(0)
}
