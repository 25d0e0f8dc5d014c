package core_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/schedule"
	"keystead.example/keystead/internal/vault/records/edit"
)

// seekers is a vault of three on one relay, which passes the packets of those in passed.
type seekers struct {
	*rig
	all, passed []*member
	relay       wire.Path
	seekers     [3]schedule.Seeker
	last        [3]schedule.Search
	ever        int // looks that sought anyone
}

func newSeekers(t *testing.T) *seekers {
	s := new(seekers)
	s.rig, s.all = newRig(t, 3)
	for _, m := range s.all {
		m.Scheduler.SetOnline(true)
		want := m.flush().Want
		s.relay = want[slices.IndexFunc(want, func(p wire.Path) bool { return p.Role == wire.Relay })]
		m.Scheduler.Up(s.relay, &wire.Welcome{})
	}
	s.passed = s.all
	return s
}

func (s *seekers) run(d time.Duration) {
	for end := s.elapsed + d; s.elapsed < end; s.elapsed += 50 * time.Millisecond {
		for i, from := range s.all {
			for _, data := range from.hear(s.relay) {
				for _, to := range s.passed {
					if to != from && slices.Contains(s.passed, from) {
						to.Scheduler.Receive(s.relay, &wire.Packet{Data: data})
					}
				}
			}
			s.last[i] = s.seekers[i].Look(from.Scheduler, false)
			s.ever += len(s.last[i].Sought)
		}
	}
}

// edit leaves what the first device then sends for run to pass on.
func (s *seekers) edit() {
	state, err := s.all[0].Replica.Records()
	s.ok(err)
	draft, err := edit.Put(state, s.now().UnixMilli(), rand.Reader, edit.Change{Path: "news", Set: map[string]string{"password": "p"}})
	s.ok(err)
	_, err = s.all[0].Replica.Save(draft)
	s.ok(err)
}

func (s *seekers) want(i int, pressing bool, sought ...*member) {
	s.Helper()
	got := s.last[i]
	wanted := func(id format.DeviceID) bool {
		return slices.ContainsFunc(sought, func(m *member) bool { return m.Replica.ID() == id })
	}
	if len(got.Sought) != len(sought) || len(got.Spared) != 2-len(sought) || slices.ContainsFunc(got.Spared, wanted) || got.Pressing != pressing {
		s.Errorf("device %d: want %d sought and pressing %v, got %+v", i, len(sought), pressing, got)
	}
}

func TestHonestRelayLeavesNobodyToSeek(t *testing.T) {
	s := newSeekers(t)
	s.run(5 * time.Second)
	s.edit()
	if s.run(time.Minute); s.ever != 0 || !s.all[2].has("news") {
		t.Errorf("peers were sought %d times", s.ever)
	}
}

func TestOnlyTheSilentPeerIsSought(t *testing.T) {
	s := newSeekers(t)
	s.passed = s.all[:2]
	s.run(3 * time.Second)
	s.want(0, false, s.all[2])
	s.want(2, false, s.all[0], s.all[1])
	s.passed = s.all
	s.run(30 * time.Second)
	s.want(0, false)
}

// The device that is cut off has no way to know it, so the others must come to it.
func TestWithheldEditIsAReasonToSeek(t *testing.T) {
	s := newSeekers(t)
	s.run(5 * time.Second)
	s.passed = s.all[:2]
	s.edit()
	s.run(3 * time.Second)
	s.want(0, true, s.all[2])
	s.want(1, true, s.all[2])
	s.want(2, false)
}

func TestNoRelayIsAReasonToSeek(t *testing.T) {
	s := newSeekers(t)
	s.run(5 * time.Second)
	s.all[0].Scheduler.Down(s.relay)
	s.run(3 * time.Second)
	s.want(0, false, s.all[1], s.all[2])
}
