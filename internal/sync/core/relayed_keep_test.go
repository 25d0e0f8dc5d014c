package core_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

// Its signer could not deliver such a keep itself, but a second stolen device can pass it on.
func TestRelayedKeepThatNamesNoRemovalKeepsNothing(t *testing.T) {
	r, d := newRig(t, 5)
	owner, target, courier := d[0], d[1], d[2]
	cuts := []format.Cut{{Device: target.Replica.ID(), Tips: []format.Ref{{Author: target.Replica.ID(), Seq: format.MaxCount}}}}
	steal(d[4]).send(owner, steal(d[3]).sign(format.Header{Kind: format.Keep, Op: &format.Op{Cuts: cuts}}, nil))
	if len(owner.Replica.Roster().Of(format.Keep)) != 1 {
		t.Fatal("the keep was meant to be stored")
	}
	r.ok(owner.Remove(target.Replica.ID()))
	target.put("late")
	courier.take(target.envelopes()...)
	if meet(owner, courier); owner.has("late") || owner.Status().Held == 0 {
		t.Fatal("an edit made after its device's removal is not held")
	}
}
