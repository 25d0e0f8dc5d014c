package ramp

import (
	"testing"
	"time"
)

func TestMailboxesAreBackSoonAfterAnOutage(t *testing.T) {
	r, paths := Begin(time.Second, 255), []Path{{Relay: true}, {Waits: true, Cheap: true}, {Waits: true, Cheap: true}, {Waits: true}}
	if r.Open(paths, Facts{Now: 5 * time.Second, Relayed: true, Met: true, Slow: true}); !paths[1].Waits {
		t.Error("a mailbox is read while peers are still meeting")
	}
	if r.Open(paths, Facts{Now: 7 * time.Second, Relayed: true, Met: true, Slow: true}); paths[1].Waits || paths[2].Waits || !paths[3].Waits {
		t.Errorf("after 6 s in a crowd, only the one that takes a handshake should wait: %+v", paths)
	}
	r, paths = Begin(time.Second, 255), []Path{{Relay: true}, {Waits: true}}
	if r.Open(paths, Facts{Now: 21 * time.Second, Relayed: true, Met: true}); paths[1].Waits {
		t.Error("with no crowd, one that takes a handshake is still closed after 20 s")
	}
}

func TestAHuntOpensOnlyWhatItNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		Quarry
		after time.Duration
		open  int
	}{
		"all peers are here":       {Quarry{}, time.Minute, 2},
		"two have answered":        {Quarry{Missing: true, Answers: 2}, time.Minute, 2},
		"one may be hiding it":     {Quarry{Missing: true, Answers: 1}, time.Second, 4},
		"none answers":             {Quarry{Missing: true}, 2 * time.Second, 6},
		"it never passes the last": {Quarry{Missing: true}, time.Minute, 6},
		"an edit has not come":     {Quarry{Missing: true, Behind: true, Answers: 3}, 2 * time.Second, 6},
		"answers are slow":         {Quarry{Missing: true, Patience: 8 * time.Second}, 2 * time.Second, 3},
	} {
		h, open := BeginHunt(time.Hour), 0
		for c.Ranks = 6; h.Deadline() != 0 && h.Deadline() <= time.Hour+c.after; {
			c.Now = h.Deadline()
			h.Step(c.Quarry)
		}
		for h.Opens(open) {
			open++
		}
		if open != c.open {
			t.Errorf("%s: %d ranks are open, want %d", name, open, c.open)
		}
	}
}
