package server

import (
	"testing"
	"testing/synctest"
	"time"
)

// fullMailbox returns one whose connections, each from its own address, have all been silent for a minute.
func fullMailbox(t *testing.T, limit int) (s *crowd, conns []*conn) {
	s = newCrowd(t, Limits{Conns: limit})
	s.handler = struct{ Handler }{}
	for i := range limit {
		conns = append(conns, s.enter(stranger(i), i))
		conns[i].silent.Store(int64(time.Minute))
	}
	return s, conns
}

func TestAFullMailboxGivesTurnsAtABoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, seconds = 300, 5
		s, _ := fullMailbox(t, limit)
		for i := range 100 * seconds {
			s.enter(stranger(limit+i), limit+i)
			time.Sleep(time.Second / 100)
		}
		each := int(limit * time.Second / turnRound)
		if turns := len(s.closed); turns < seconds*each || turns > (seconds+2)*each || s.Connections() != limit {
			t.Errorf("it gave %d turns, and has %d connections", turns, s.Connections())
		}
	})
}

func TestOnlyIdleConnectionsGiveUpTheirTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, conns := fullMailbox(t, 6)
		conns[0].heard.Store(true)
		conns[1].midFrame.Store(true)
		conns[2].request, conns[3].writing, conns[5].ticketed = serving, true, true
		conns[5].silent.Store(int64(turnAfter))
		for i := range 3 {
			s.enter(stranger(10+i), 10+i)
			time.Sleep(turnRound)
		}
		if len(s.closed) != 2 || s.closed[0] != conns[5] || s.closed[1] != conns[4] {
			t.Errorf("%d were closed, want the one with a new ticket and then the other idle one", len(s.closed))
		}
	})
}
