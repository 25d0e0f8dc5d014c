package delivery

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/udpserver"
)

const promise = 30 * time.Second

func TestAWakeWithTenEditsTakesOneRoundTrip(t *testing.T) {
	for network, from := range []string{"192.0.2.1:2000", "198.51.100.7:2000"} {
		r := newRig(t, 1, 0)
		r.from, r.servers[0].size = netip.MustParseAddrPort(from), 9000
		r.start(Network(network))
		r.current(trip)
		r.expectDials(0)
		r.expect(r.bytes[true] > 3000 == (network == 1), "%d bytes were sent on network %d", r.bytes[true], network)
	}
}

func TestANewAddressThatWasNotGuessedCostsOneRoundTripAndGetsNotices(t *testing.T) {
	for size, limit := range map[int]time.Duration{0: trip, 9000: 2 * trip} {
		r := newRig(t, 1, 0)
		r.from, r.servers[0].size = netip.MustParseAddrPort("198.51.100.7:2000"), size
		r.start(0)
		r.current(limit)
		r.pass(5 * time.Second)
		r.deposit(r.servers[0])
		r.current(2 * trip)
	}
}

func TestAnAnswerThatTheFallbackHasOvertakenIsDropped(t *testing.T) {
	r := newRig(t, 1, 0)
	s := r.servers[0]
	r.delay = func(up bool, _ []byte) time.Duration { return map[bool]time.Duration{false: 3 * time.Second}[up] }
	r.start(0)
	asked := s.asked
	r.pass(trip)
	s.counter++
	r.pass(6 * time.Second)
	r.expect(len(s.answers) == 1 && s.read == 2, "%d answers, the last of %d", len(s.answers), s.read)
	r.expect(len(s.writes) == 1 && s.writes[0] == asked, "the connection carried %v", s.writes)
}

func TestALostReplyToARetryLeavesNoDeviceDeaf(t *testing.T) {
	r := newRig(t, 1, 0)
	r.lose = loseNth(false, 2)
	r.delay = func(up bool, _ []byte) time.Duration { return map[bool]time.Duration{false: 2 * trip}[up] }
	r.start(0)
	r.pass(2 * time.Second)
	r.expect(r.requests >= 2, "there was no retry")
	r.deposit(r.servers[0])
	r.current(time.Second)
}

func TestANarrowLinkIsNotFilledWithRetries(t *testing.T) {
	r := newRig(t, 3, 0)
	r.rate, r.servers[0].size = 8000, 9000
	r.start(0)
	r.current(2500 * time.Millisecond)
	r.pass(5 * time.Second)
	t.Logf("%d requests drew %d bytes", r.requests, r.bytes[false])
	r.expect(r.bytes[false] < 14000, "too many")
	r.expectDials(0)
}

func TestOnlyALostPieceIsSentAgain(t *testing.T) {
	r := newRig(t, 1, 0)
	r.lose, r.servers[0].size = loseNth(false, 3), 9000
	r.start(0)
	r.current(4 * trip)
	r.expect(r.requests == 2 && r.bytes[false] < 12000, "%d requests drew %d bytes", r.requests, r.bytes[false])
}

func TestAllServersShareOneWindowThatLossHalves(t *testing.T) {
	r := newRig(t, 12, 0)
	r.start(0)
	r.current(trip)
	burst := func() int {
		before := r.bytes[true]
		for _, s := range r.servers {
			r.Send(s.path, &wire.CheckIn{Slot: wire.Slot{Head: make([]byte, 3500)}})
		}
		r.step()
		return r.bytes[true] - before
	}
	r.lose = loseAll
	first := burst()
	r.pass(time.Second)
	second := burst()
	r.expect(first < largestWindow+2*datagram.MaxRequest && second < first*3/4, "bursts of %d and %d bytes", first, second)
}

func TestAnAnswerFromBeforeASleepDoesNotCount(t *testing.T) {
	r := newRig(t, 1, 0)
	r.start(0)
	r.pass(trip * 3 / 4)
	r.servers[0].counter++
	r.NetworkChanged(0)
	r.step()
	r.current(trip)
	r.expect(len(r.servers[0].answers) == 1, "the old answer was taken")
}

func TestNoticesThatAreAllLostShowAtTheNextAsk(t *testing.T) {
	r, s := awake(t)
	r.lose = loseAll
	r.deposit(s)
	r.pass(5 * time.Second)
	r.lose = loseNth(true, 1)
	r.current(askEvery)
	r.expectDials(0)
}

func TestARestartedServerIsReadAgainWithoutAHandshake(t *testing.T) {
	for _, quota := range []uint32{1 << 20, 2 << 20} {
		r, s := awake(t)
		s.quota = quota
		r.boot(s)
		r.deposit(s)
		r.current(promise)
		r.expectDials(0)
		r.expect(r.lines[0].quota == quota, "the scheduler has the old quota")
	}
}

func TestANATThatKeepsForgettingGetsAConnection(t *testing.T) {
	r, s := awake(t)
	joined := 0
	for range 360 {
		r.from = netip.AddrPortFrom(r.from.Addr(), r.from.Port()+1)
		if r.pass(10 * time.Second); s.joined {
			joined++
		}
	}
	r.expect(joined > 300 && r.dials < 12 && s.downs == 0, "connected %d times of 360, after %d dials", joined, r.dials)
}

func TestBusyIsWaitedForWithoutADial(t *testing.T) {
	r, s := awake(t)
	s.busy = time.Minute
	r.deposit(s)
	r.pass(time.Second)
	s.busy = 0
	r.current(longestBusy)
	r.expectDials(0)
}

func TestAClockThatWentBackCostsOneRoundTrip(t *testing.T) {
	r, _ := awake(t)
	r.stop()
	r.kept.All[0].Ticket.Stamp = uint64(r.wall().Add(time.Hour).UnixMilli())
	r.start(0)
	r.current(trip)
	r.stop()
	ticket := &r.kept.All[0].Ticket
	*ticket = datagram.Ticket{Sealed: ticket.Sealed, Secret: ticket.Secret}
	r.start(0)
	r.current(2 * trip)
	r.expectDials(0)
}

func TestACopyThatUsesTheSameTicketCostsAHandshake(t *testing.T) {
	r := newRig(t, 1, 0)
	s, copied := r.servers[0], r.kept.All[0].Ticket
	copied.Stamp = uint64(r.wall().UnixMilli())
	r.lose = func(up bool, _ []byte) bool {
		if up {
			copied.Stamp += 1 << 20
			x, _ := datagram.NewExchange(&copied, &wire.Ping{})
			s.Take(r.wall(), udpserver.Addr{Remote: netip.MustParseAddrPort("198.51.100.7:1")}, x.Try(r.source, r.wall(), 0)[0], new(udpserver.Request))
		}
		return false
	}
	r.start(0)
	r.current(5 * trip)
	r.pass(time.Minute)
	r.expectDials(1)
	r.expect(s.leased, "it stayed on the connection")
}

func TestATicketThatTheServerCannotReadCostsAHandshakeOnce(t *testing.T) {
	r := newRig(t, 1, 0)
	r.servers[0].SetKeys(map[datagram.Day]datagram.Key{0: {2}}, 0)
	r.start(0)
	r.current(4 * trip)
	r.stop()
	r.start(0)
	r.current(trip)
}

func TestTicketsAreRenewedAndForgotten(t *testing.T) {
	for name, end := range map[string]func(*rig){
		"old":       func(r *rig) { r.kept.All[0].RenewAt = r.wall().Unix() },
		"forgotten": func(r *rig) { r.Forget() },
	} {
		r, s := awake(t)
		old := r.kept.All[0]
		days := time.Unix(old.RenewAt, 0).Sub(r.wall()).Hours() / 24
		r.expect(days > 19.9 && days < 28, "it is to be renewed in %v days", days)
		end(r)
		r.step()
		r.pass(2 * time.Minute)
		r.expectDials(1)
		r.expect(len(r.kept.All) == 1 && r.kept.All[0] != old && s.leased && s.downs == 0, "%s: the ticket was not quietly replaced", name)
	}
	r, s := awake(t)
	rekeyed, private := s.path, s.path
	rekeyed.Server.Key[0], private.Server.Token = 1, "new"
	r.expect(r.kept.Find(rekeyed) == nil && r.kept.Find(private) == nil, "a ticket outlives its server's key or token")
}

func TestALimitIsBelievedOnlyByConnection(t *testing.T) {
	r, s := awake(t)
	s.limit = wire.LimitAddressBytes
	r.deposit(s)
	r.pass(2 * trip)
	s.limit = 0
	r.current(3 * trip)
	r.expect(s.answers[len(s.answers)-1].Limit == 0 && len(s.answers) == 2, "the scheduler was given the limit")
}

func TestWhereDatagramsDoNotPassOnlyTheFirstWakeWaits(t *testing.T) {
	for name, lose := range map[string]func(bool, []byte) bool{
		"none": loseAll, "no full ones": func(_ bool, b []byte) bool { return len(b) > 1100 },
	} {
		r := newRig(t, 3, 0)
		r.lose, r.servers[0].size = lose, 2000
		for _, limit := range []time.Duration{dialBusyAfter + 3*trip, 3 * trip, 3 * trip, 3 * trip} {
			r.start(0)
			t.Log(name, r.current(limit))
			r.stop()
			r.pass(retestAfter)
		}
		r.start(0)
		r.pass(3 * time.Hour)
		r.expectDials(map[string]int{"none": 3, "no full ones": 1}[name])
		r.lose = nil
		r.pass(longestLinger + time.Minute)
		r.expect(r.servers[0].leased && r.servers[0].downs == 0, "%s: it did not return to datagrams", name)
	}
}

func TestFirstTriesThatQueueBehindABacklogAreNotRepeated(t *testing.T) {
	r := newRig(t, 3, 0)
	r.rate, r.backlog = 8000, 0
	for _, s := range r.servers {
		s.size = 1200
	}
	r.start(0)
	r.current(time.Second)
	r.pass(2 * time.Second)
	r.expect(r.requests == 3, "%d requests", r.requests)
}

func TestAFewServersShowForAllThatDatagramsDoNotPass(t *testing.T) {
	r := newRig(t, 9, 0)
	sent := 0
	r.lose = func(bool, []byte) bool { sent++; return true }
	for _, most := range []int{3 * 3, witnesses * testTries} {
		all := r.servers
		r.servers, sent = all[:3], 0
		r.start(0)
		r.current(2 * time.Second)
		r.servers = all
		r.wantAll()
		r.current(3 * trip)
		r.expect(sent <= most, "%d datagrams were sent", sent)
		r.stop()
		r.pass(retestAfter)
	}
	r.lose = nil
	for range 3 {
		r.start(0)
		r.pass(time.Second)
		r.stop()
	}
	r.expectDials(0)
}

func TestAServerThatIsLateByBothWaysIsNotDoubted(t *testing.T) {
	r := newRig(t, 1, 0)
	r.kept.All[0].Trip, r.lose = time.Millisecond, loseAll
	r.start(0)
	r.current(time.Second)
	r.stop()
	r.lose = nil
	r.start(0)
	r.current(trip)
	r.expectDials(0)
}

func TestARequestThatAConnectionOvertakesLeavesNoLease(t *testing.T) {
	r, s := awake(t)
	r.Want([]Want{{Path: s.path, Use: Hold}})
	r.step()
	r.pass(trip)
	r.deposit(s)
	r.pass(time.Second)
	r.expect(s.joined && s.Leases() == 0, "%d leases are left", s.Leases())
}

func TestAClosedPortIsNotWaitedFor(t *testing.T) {
	r := newRig(t, 1, 0)
	r.lose = loseAll
	r.start(0)
	r.Unreachable(r.servers[0].path)
	r.step()
	r.current(3 * trip)
}

func TestDatagramsStopPassingJustAfterAnAsk(t *testing.T) {
	r, s := awake(t)
	r.pass(askEvery - 2*time.Second + trip)
	r.lose = loseAll
	r.deposit(s)
	r.current(promise)
	r.expect(s.downs == 0, "the path went down")
}

func TestBulkHasAConnectionUntilItIsIdle(t *testing.T) {
	large := &wire.Packet{Data: make([]byte, datagram.MaxPacket+1)}
	for _, need := range []func(*rig, *server){
		func(r *rig, s *server) { r.Send(s.path, &wire.FetchRange{}) },
		func(r *rig, s *server) { r.Send(s.path, large) },
		func(r *rig, s *server) { r.tell(s, large) },
		func(r *rig, s *server) { s.size = 20000; r.deposit(s) },
	} {
		r, s := awake(t)
		need(r, s)
		r.step()
		r.pass(time.Second)
		r.current(0)
		r.expect(s.joined && !s.leased, "there is no connection")
		s.size = 0
		r.pass(linger + time.Second)
		r.expect(!s.joined && s.leased && s.downs == 0, "the connection was not quietly given up")
		r.deposit(s)
		r.current(2 * trip)
	}
}

func TestAnOutageIsWaitedOutCheaplyAndEndsWithoutHandshakes(t *testing.T) {
	for seed := range 30 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { outage(t, seed) })
	}
}

func outage(t *testing.T, seed int) {
	r := newRig(t, 9, seed)
	r.start(0)
	r.current(trip)
	var lost []time.Duration
	r.lose, r.noTCP = func(bool, []byte) bool { lost = append(lost, r.clock); return true }, true
	r.pass(2 * time.Minute)
	dials, sent := r.dials, r.bytes[true]
	r.pass(10 * time.Minute)
	dials, sent = r.dials-dials, r.bytes[true]-sent
	r.expect(dials <= 400 && sent < 100_000, "ten minutes took %d dials and %d bytes", dials, sent)
	for _, s := range r.servers {
		r.expect(!s.up, "a path is still up")
		r.deposit(s)
	}
	r.lose, r.noTCP = nil, false
	// Only a try that is still awaited as the outage ends may lead to a dial.
	lost = slices.DeleteFunc(lost, func(at time.Duration) bool { return r.clock-at > dialBusyAfter })
	r.current(promise)
	r.expect(r.handshakes <= min(len(lost), 2), "%d handshakes after %d lost tries", r.handshakes, len(lost))
}

func TestCallsForAnAbsentPeerRideInTheAsks(t *testing.T) {
	r := newRig(t, 9, 0)
	r.start(0)
	r.pass(5 * time.Second)
	for beat := range 20 {
		clear(r.bytes)
		for _, s := range r.servers[:3] {
			r.Send(s.path, &wire.Packet{Data: make([]byte, 17)})
			r.step()
		}
		r.pass(26 * time.Second)
		r.expect(beat == 0 || r.bytes[true]+r.bytes[false] <= 1000, "beat %d took %v bytes", beat, r.bytes)
	}
}

func TestClosingWaitsForADeposit(t *testing.T) {
	r, s := awake(t)
	r.lose, s.asked = loseNth(true, 1), &wire.ReadBox{}
	r.Send(s.path, &wire.CheckIn{Keep: []wire.PartID{{}}, Upload: []wire.Part{{Data: []byte("edit")}}})
	r.step()
	r.pass(2 * trip)
	r.expect(r.Delivering(), "it would close")
	r.pass(time.Second)
	r.expect(!r.Delivering(), "it would not close")
}

// Whatever has happened, a device is current within the promise once the network works, by either transport.
func TestRandomFaults(t *testing.T) {
	for seed := range 3000 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { randomFaults(t, 3, seed) })
	}
}

func randomFaults(t *testing.T, servers, seed int) {
	r := newRig(t, servers, seed)
	r.start(0)
	for range 30 {
		s, loss := r.servers[r.random.IntN(servers)], r.random.Float64()
		switch r.random.IntN(12) {
		case 0:
			r.lose = func(bool, []byte) bool { return r.random.Float64() < loss*1.3 }
		case 1:
			r.delay = func(bool, []byte) time.Duration {
				return time.Duration(r.random.Float64() * loss * float64(2*time.Second))
			}
		case 2:
			r.noTCP = !r.noTCP
		case 3:
			if r.boot(s); s.joined {
				r.closeConn(s)
			}
		case 4:
			r.from = netip.AddrPortFrom(r.from.Addr().Next(), 1000)
		case 5:
			r.NetworkChanged(Network(r.random.IntN(2)))
		case 6:
			s.open, s.up, s.asked = false, false, nil
			r.Drop(s.path)
		case 7:
			r.Send(s.path, &wire.Packet{Data: make([]byte, 1+r.random.IntN(400))})
		case 8:
			r.tell(s, &wire.Packet{Data: make([]byte, 1+r.random.IntN(400))})
		case 9:
			[]func(){r.Suspect, r.Forget, func() { r.Unreachable(s.path) }, func() { r.Send(s.path, &wire.FetchRange{}) }}[r.random.IntN(4)]()
		default:
			s.size = r.random.IntN(15000)
			r.deposit(s)
		}
		r.step()
		r.pass(time.Duration(r.random.ExpFloat64() * float64([]time.Duration{trip, 10 * time.Second}[r.random.IntN(2)])))
	}
	r.lose, r.delay, r.noTCP = []func(bool, []byte) bool{nil, loseAll}[seed%2], nil, false
	for _, s := range r.servers {
		s.size = 0
		r.deposit(s)
	}
	r.current(promise)
}
