package core_test

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
)

// A device takes few branches from their author, so a second stolen device passes them on.
func TestTwoStolenDevicesCannotSplitTheOthersByBranching(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	run := func(branches int) error {
		r, d := newRig(t, 4)
		for side, victim := range d[:2] {
			for i := range branches {
				h := accusation(r.list.Mailboxes[0])
				h.Time = int64(side*branches + i)
				steal(d[3]).send(victim, steal(d[2]).sign(h, nil))
			}
			if got := len(victim.Replica.Graph().Tips(d[2].Replica.ID())); got < branches {
				t.Fatalf("a device has taken %d branches of %d", got, branches)
			}
		}
		r.ok(d[0].Remove(d[2].Replica.ID()))
		r.ok(d[0].Remove(d[3].Replica.ID()))
		d[0].put("after")
		meet(d[0], d[1])
		meet(d[0], d[1])
		if !d[1].has("after") {
			return errors.New("the survivors no longer exchange edits")
		}
		return nil
	}
	if err := run(format.MaxTips/2 - 1); err != nil {
		t.Fatalf("with branches that fit one statement: %v", err)
	}
	knownbug.Shows(t, "C3-faults-that-were-filed-as-limits", run(format.MaxTips/2+1))
}
