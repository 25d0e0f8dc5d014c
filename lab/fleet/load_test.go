package fleet

import (
	"strings"
	"testing"
	"time"
)

func TestEditsStopBeforeTheRunEndsAndAreCounted(t *testing.T) {
	p, err := newPlacement(parse(t, `{"duration": "1s", "vaults": 1, "devices_per_vault": {"1": 1}, "edits": {"per_second": 7}}`),
		Layout{Hosts: []string{"127.0.0.1"}, Port: DefaultPort})
	if err != nil {
		t.Fatal(err)
	}
	w := &worker{placement: p, share: &Share{}, history: history{}, log: &recorder{clock: newClock(time.Now().Add(-2*time.Second - lastCall))}}
	d, err := w.newDevice(0)
	if err != nil {
		t.Fatal(err)
	}
	d.makeEdits(t.Context())
	if q := w.log.latest.Load(); q != nil {
		t.Errorf("the record has %+v, which the device was never asked to do", q.Body)
	}
	g := judgeLoad([]manifest{{Load: load{Unmade: int(w.unmade.Load())}}})
	if g.EditsNotMade != 7 || !g.Bottleneck || !strings.Contains(g.Why, "7 edits were never made") {
		t.Errorf("the report says %+v", g)
	}
}

func TestOnlyTheLabsOwnTroubleIsABottleneck(t *testing.T) {
	var calm, late, busy load
	for range 100 {
		calm.Late.Add(time.Millisecond)
		late.Late.Add(40 * time.Millisecond)
	}
	calm.observe(0.8, 0, 0)
	busy.observe(0.95, 0, 0)
	for want, l := range map[string]load{"": calm, "timers": late, "busy": busy, "seeding": {LateStartS: 5}} {
		if g := judgeLoad([]manifest{{Load: l}}); g.Bottleneck != (want != "") || !strings.Contains(g.Why, want) {
			t.Errorf("want %q, got %+v", want, g)
		}
	}
}
