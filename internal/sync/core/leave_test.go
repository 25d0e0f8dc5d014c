package core_test

import (
	"fmt"
	"testing"
)

// A sponsor waits for its newcomer's last word, which must not wait for a fetch that will never end.
func TestLeavingInMidFetchTellsWhatHasArrived(t *testing.T) {
	_, d := newRig(t, 3)
	meet(d...)
	for i := range 200 {
		d[0].put(fmt.Sprint("backlog/", i))
	}
	_, greeting := d[0].wake()
	relay, _ := d[1].wake()
	d[1].hear(relay, greeting)
	edit := d[2].put("arrived")
	d[1].take(d[2].envelopes()...)
	d[2].wake()
	d[1].Scheduler.Leave()
	if d[2].hear(relay, d[1].hear(relay)...); !d[2].Replica.Acks.Synced(edit) {
		t.Fatal("the device left without acknowledging the edit")
	}
}
