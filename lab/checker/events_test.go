package checker

import (
	"slices"
	"testing"

	"keystead.example/keystead/lab/record"
)

func TestAReturnIsTimedFromTheDevicesOwnNetwork(t *testing.T) {
	s := newStory()
	s.b.log(&record.Fault{Kind: record.Offline})
	s.a.put()
	s.now = 10 * sec
	s.b.log(&record.Healed{Kind: record.Offline})
	s.wait(2 * sec)
	s.b.hear(s.a)
	wantLatency(t, "return", s.check(t).ReturnToCurrent, Latency{N: 1, P50: 2010, Max: 2010})
}

func TestARemovalIsTimedToTheDevicesThatStay(t *testing.T) {
	s := newStory()
	s.c.remove(s.a)
	s.wait(3 * sec)
	s.b.hear(s.c)
	if got := s.check(t).RemovalToPeer; got.N != 1 || got.Max < 3000 || got.Max > 3020 {
		t.Errorf("%+v", got)
	}
}

func TestVaultsThatWakeInVainAreNamed(t *testing.T) {
	for honest := range 2 {
		s := newStory()
		if honest == 0 {
			s.lab(mailbox, &record.Lie{Behaviour: "stale", Until: 90 * sec})
		}
		s.b.online(false)
		s.a.put()
		for _, hears := range []bool{false, false, true} {
			s.wait(5 * sec)
			if s.b.online(true); hears {
				s.b.hear(s.a)
			}
			s.wait(fairWake)
			s.b.online(false)
		}
		if got := s.check(t).Stranded; !slices.Equal(got, []Stranded{{Wakes: 2, Honest: honest}}) {
			t.Errorf("with %d honest: %+v", honest, got)
		}
	}
}
