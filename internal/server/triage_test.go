package server

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

func TestOnlyBareCheckInsMakeWayAndOnlyForOthers(t *testing.T) {
	const requests = 10 * admitEvery
	for name, c := range map[string]struct {
		request        wire.Message
		behind         bool
		others, served int
	}{
		"keeping up":      {&wire.CheckIn{}, false, 5, requests},
		"a deposit":       {&wire.CheckIn{Upload: []wire.Part{{}}}, true, 5, requests},
		"a read":          {&wire.ReadBox{}, true, 5, requests},
		"nothing else":    {&wire.CheckIn{}, true, 0, requests},
		"bare in a crowd": {&wire.CheckIn{}, true, 5, requests / admitEvery},
	} {
		var triage triage
		served := 0
		for range requests {
			for range 1 + c.others {
				triage.noteDatagram(false)
			}
			if triage.wait(c.request, c.behind) == 0 {
				served++
			}
		}
		if served != c.served {
			t.Errorf("%s: %d of %d were served, want %d", name, served, requests, c.served)
		}
	}
}

func TestOnlyCallsAreDroppedAndNotAllOfThem(t *testing.T) {
	const packets = 10 * admitEvery
	for name, c := range map[string]struct {
		packet wire.Packet
		passed int
	}{
		"a call":          {wire.Packet{Data: make([]byte, datagram.MaxToken)}, packets / admitEvery},
		"a token for one": {wire.Packet{Peer: 1, Data: []byte{1}}, packets},
		"a letter":        {wire.Packet{Data: make([]byte, datagram.MaxToken+1)}, packets},
	} {
		var triage triage
		passed := 0
		for range packets {
			if !triage.drops(&c.packet) {
				passed++
			}
		}
		if passed != c.passed {
			t.Errorf("%s: %d of %d passed, want %d", name, passed, packets, c.passed)
		}
	}
}

func TestAReaderThatIsBehindWithRefusalsDoesNotHoldHandshakesBack(t *testing.T) {
	d := &datagrams{server: &Server{started: time.Now()}}
	d.behindUntil.Store(int64(time.Hour))
	for _, oneIn := range []int{100, 2, 100} {
		for i := range 4 * unknownSpan {
			d.triage.noteDatagram(i%oneIn == 0)
		}
		if d.needsTheCore() != (oneIn == 100) {
			t.Errorf("with one in %d refused, handshakes are paced: %v", oneIn, d.needsTheCore())
		}
	}
}

func TestCheckInsArePutOffOnlyAtAPeak(t *testing.T) {
	var tr triage
	for now := time.Second; now < time.Minute; now += time.Second {
		if got, want := tr.atPeak(true, now), now <= longestPeak; got != want {
			t.Fatalf("after %v behind, it is at a peak: %v", now, got)
		}
	}
	if tr.atPeak(false, 2*time.Minute) || !tr.atPeak(true, 2*time.Minute) {
		t.Error("a new overload is no peak, or calm is one")
	}
}
