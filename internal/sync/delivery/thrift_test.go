package delivery

import (
	"fmt"
	"testing"
	"time"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// watching returns an idle device with leases on six mailboxes and a relay.
func watching(t *testing.T, seed int) (r *rig, mailboxes []*server, relay *server) {
	r = newRig(t, 7, seed)
	mailboxes, relay = r.servers[:6], r.servers[6]
	relay.path.Role = wire.Relay
	r.start(0)
	r.pass(2 * time.Minute)
	r.dials, r.handshakes = 0, 0
	return r, mailboxes, relay
}

func crowd(mailboxes []*server, drops float64) {
	for _, s := range mailboxes {
		s.drops, s.sheds, s.offered = drops, drops > 0, 0
	}
}

func TestCrowdedMailboxesAreSentLittleMoreThanUsual(t *testing.T) {
	const devices, beats = 40, 3
	for _, drops := range []float64{0.2, 0.5, 0.8} {
		sent := 0
		for seed := range devices {
			r, mailboxes, _ := watching(t, seed)
			crowd(mailboxes, drops)
			r.pass(beats * askEvery)
			sent += r.dials
			for _, s := range mailboxes {
				sent += s.offered
			}
		}
		times := float64(sent) / (devices * beats * 6)
		if t.Logf("with %v dropped, %.2f times the usual", drops, times); times > 1.5 {
			t.Fail()
		}
	}
}

func TestANoticeInACrowdIsReadAtOnceAndUrgently(t *testing.T) {
	r, mailboxes, _ := watching(t, 0)
	crowd(mailboxes, 1)
	r.pass(askEvery + 5*time.Second)
	crowd(mailboxes[:1], 0)
	r.lose = func(_ bool, b []byte) bool { return datagram.TypeOf(b) == datagram.TypeRequest }
	r.deposit(mailboxes[0])
	r.current(2 * trip)
	r.expect(r.dials == 1 && r.handshakes == 0, "%d dials made %d handshakes", r.dials, r.handshakes)
}

func TestACrowdDoesNotHideThatDatagramsHaveStopped(t *testing.T) {
	for idle := time.Duration(0); idle < 2*askEvery; idle += time.Second {
		r, mailboxes, _ := watching(t, 0)
		crowd(mailboxes, 0.8)
		r.pass(askEvery + idle)
		crowd(mailboxes, 0)
		r.lose = loseAll
		r.deposit(mailboxes[0])
		r.current(promise)
	}
}

func TestPortsThatCloseTogetherAreFound(t *testing.T) {
	for closed := 2; closed <= 6; closed++ {
		for idle := time.Duration(0); idle < askEvery; idle += time.Second {
			r, mailboxes, _ := watching(t, 0)
			r.pass(idle)
			for _, s := range mailboxes[:closed] {
				s.deaf = true
				s.counter++
			}
			r.current(promise)
		}
	}
}

// Whichever mailbox is dialled for all, its silence says nothing of the others.
func TestADeadMailboxDoesNotHideClosedPorts(t *testing.T) {
	for dead := range 4 {
		for idle := time.Duration(0); idle < askEvery; idle += time.Second {
			r, mailboxes, _ := watching(t, 0)
			r.pass(idle)
			for _, s := range mailboxes[:4] {
				s.deaf = true
			}
			mailboxes[dead].hung = true
			mailboxes[(dead+1)%4].counter++
			r.current(promise)
		}
	}
}

func TestClosedPortsBesideACrowdedMailboxAreFoundWithinThePromise(t *testing.T) {
	r, mailboxes, _ := watching(t, 0)
	crowd(mailboxes[:3], 1)
	mailboxes[3].deaf = true
	mailboxes[3].counter++
	var late error
	if took := r.current(longestThrift + promise); took > promise {
		late = fmt.Errorf("it took %v", took)
	}
	knownbug.Shows(t, "ports-that-close-together-pass-for-a-crowd", late)
}

func TestAsksThatAreLostTogetherByChanceAreRepeated(t *testing.T) {
	r, mailboxes, _ := watching(t, 0)
	for _, s := range mailboxes[:5] {
		s.misses = 1
		s.counter++
		r.boot(s)
	}
	r.current(promise)
	r.expectDials(0)
}

func TestOtherMailboxesCannotKeepADeviceFromOneForGood(t *testing.T) {
	r, mailboxes, _ := watching(t, 0)
	hidden := mailboxes[0]
	hidden.deaf = true
	hidden.counter++
	for beat := 0; hidden.read != hidden.counter; beat++ {
		r.expect(time.Duration(beat)*askEvery < longestThrift+askEvery, "it was not read in %d beats", beat)
		crowd(mailboxes[1:], float64(1-beat%2))
		r.pass(askEvery)
	}
}

func TestADeviceThatHasLostItsRelaysTakesNoChances(t *testing.T) {
	r, mailboxes, relay := watching(t, 0)
	relay.deaf, r.noTCP = true, true
	r.pass(2 * time.Minute)
	r.noTCP, relay.sheds, relay.full = false, true, true
	for _, s := range mailboxes[:3] {
		s.deaf = true
		s.counter++
	}
	r.pass(promise)
	r.expect(mailboxes[0].read == mailboxes[0].counter, "a mailbox with a closed port was not read in time")
}

func TestAFullMailboxThatDropsAnEditKeepsItsPath(t *testing.T) {
	r, s := awake(t)
	s.deaf, s.full, s.asked = true, true, &wire.ReadBox{}
	r.Send(s.path, &wire.CheckIn{Upload: []wire.Part{{Data: []byte("an edit")}}})
	r.step()
	r.pass(4 * time.Second)
	s.deaf = false
	r.pass(longestBusy + trip)
	r.expect(r.dials > 0 && s.downs == 0 && len(s.answers) == 2, "after %d dials it had been down %d times, and had %d answers", r.dials, s.downs, len(s.answers))
}

func TestAMailboxThatPutsACheckInOffIsOpenedAgainWithoutAPing(t *testing.T) {
	r, s := awake(t)
	s.busy, s.asked = time.Second, &wire.ReadBox{}
	r.Send(s.path, &wire.CheckIn{})
	r.step()
	r.pass(time.Second / 2)
	s.busy, r.requests = 0, 0
	r.Drop(s.path)
	r.step()
	r.pass(time.Second)
	r.expect(s.up && r.requests == 1, "it is up: %v, after %d requests", s.up, r.requests)
}

// With six mailboxes, loss often looks like a crowd.
func TestRandomFaultsAmongManyMailboxes(t *testing.T) {
	for seed := range 500 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { randomFaults(t, 6, seed) })
	}
}

func TestACrowdedRelayDoesNotHideClosedPorts(t *testing.T) {
	for idle := time.Duration(0); idle < askEvery; idle += time.Second {
		r, mailboxes, relay := watching(t, 0)
		r.pass(idle)
		relay.deaf, relay.sheds = true, true
		for _, s := range mailboxes[:4] {
			s.deaf = true
			s.counter++
		}
		r.current(promise)
	}
}
