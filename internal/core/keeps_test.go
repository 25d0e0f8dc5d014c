package core_test

import (
	"testing"

	"keystead.example/keystead/internal/format"
)

func TestKeepSignedInAdvanceKeepsNothing(t *testing.T) {
	r, d := newRig(t, 5)
	owner, target, courier := d[0], d[1], d[2]
	r.ok(owner.Remove(d[4].ID()))
	meet(d[:4]...)
	locked, cuts := steal(d[3]), []format.Cut{{Device: target.ID(), Tips: []format.Ref{{Author: target.ID(), Seq: format.MaxCount}}}}
	for _, after := range [][]format.Hash{nil, {owner.Roster().Of(format.Remove)[0].Hash}} {
		locked.send(owner, locked.sign(format.Header{Kind: format.Keep, Op: &format.Op{Cuts: cuts, After: after}}, nil))
	}
	if len(owner.Roster().Of(format.Keep)) != 2 {
		t.Fatal("the keeps were meant to be stored")
	}
	r.ok(owner.Remove(target.ID()))
	target.put("late")
	courier.take(target.envelopes()...)
	if meet(owner, courier); owner.has("late") || owner.Status().Held == 0 {
		t.Fatal("an edit made after its device's removal is not held")
	}
}
