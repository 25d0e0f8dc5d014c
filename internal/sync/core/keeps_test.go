package core_test

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
)

func TestKeepSignedInAdvanceKeepsNothing(t *testing.T) {
	r, d := newRig(t, 5)
	owner, target, courier := d[0], d[1], d[2]
	r.ok(d[3].Remove(d[4].Replica.ID())) // For another's removal, a keep would need proof.
	meet(d[:4]...)
	locked, cuts := steal(d[3]), []format.Cut{{Device: target.Replica.ID(), Tips: []format.Ref{{Author: target.Replica.ID(), Seq: format.MaxCount}}}}
	for _, p := range owner.Replica.Peers.All() {
		p.Asks = false // It would refuse both.
	}
	for _, after := range [][]format.Hash{{owner.Replica.Roster().Of(format.Remove)[0].Hash}, nil} {
		locked.send(owner, locked.sign(format.Header{Kind: format.Keep, Op: &format.Op{Cuts: cuts, After: after}}, nil))
	}
	if len(owner.Replica.Roster().Of(format.Keep)) != 1 {
		t.Fatal("the keep that names a removal was meant to be stored, and the other refused")
	}
	r.ok(owner.Remove(target.Replica.ID()))
	target.put("late")
	courier.take(target.envelopes()...)
	if meet(owner, courier); owner.has("late") || owner.Status().Held == 0 {
		t.Fatal("an edit made after its device's removal is not held")
	}
}

func TestLockedThiefsKeepsDoNotEndCheckpoints(t *testing.T) {
	r, d := newRig(t, 3)
	d[2].put("old")
	meet(d...)
	r.ok(d[0].Remove(d[2].Replica.ID()))
	d[0].purge("first")
	meet(d[:2]...)
	locked := steal(d[1])
	for range 32 {
		cut := format.Cut{Device: d[2].Replica.ID()}
		for range format.MaxTips {
			cut.Tips = append(cut.Tips, format.Ref{Author: cut.Device, Seq: 1, Hash: format.Hash(crypt.NewSecret(rand.Reader))})
		}
		op := &format.Op{Cuts: []format.Cut{cut}, After: []format.Hash{d[0].Replica.Roster().Of(format.Remove)[0].Hash}}
		locked.send(d[0], locked.sign(format.Header{Kind: format.Keep, Op: op}, nil))
	}
	r.ok(d[0].Remove(d[1].Replica.ID()))
	floor := d[0].Replica.Graph().Floor(d[0].Replica.ID())
	if d[0].purge("second"); d[0].Replica.Graph().Floor(d[0].Replica.ID()) == floor {
		t.Fatal("no checkpoint was written")
	}
}

// The remover had seen a longer branch, which is then lost. Its numbers must not cover another.
func TestCutWithALostTipCoversOnlyWhatWasStoredInTime(t *testing.T) {
	r, d := newRig(t, 3)
	d[1].put("early")
	meet(d...)
	restored := d[1].copy()
	d[1].purge("lost")
	d[0].take(d[1].envelopes()...)
	r.ok(d[0].Remove(d[1].Replica.ID()))
	restored.put("late")
	d[2].take(restored.envelopes()...)
	d[2].take(steal(d[0]).seal(d[2], &format.Letter{Acts: []format.Signed{d[0].Replica.Roster().Of(format.Remove)[0].Raw}}))
	if !d[2].has("early") || d[2].has("late") || d[2].Status().Held == 0 {
		t.Fatalf("the edit from before the removal shows: %v; the one from after: %v; %d are held", d[2].has("early"), d[2].has("late"), d[2].Status().Held)
	}
}

// The last revision under a cut need not be an edit, and may come in a page of its own.
func TestEditsApplyOnceTheTipOfTheirCutArrives(t *testing.T) {
	r, d := newRig(t, 3)
	d[1].put("bank")
	d[1].purge("old")
	d[0].take(d[1].envelopes()...)
	r.ok(d[0].Remove(d[1].Replica.ID()))
	backlog := steal(d[2]).revisionsIn(d[1].envelopes())
	remover, removal := steal(d[0]), d[0].Replica.Roster().Of(format.Remove)[0]
	removal.Op.Links = nil // As for a backlog that is longer than they reach.
	bare := format.NewRevision(remover.Replica.Vault(), removal.Header, removal.Raw.Body, remover.keys.Author.Sign)
	d[2].take(remover.seal(d[2], &format.Letter{Acts: []format.Signed{bare.Raw}}))
	for i, rev := range backlog {
		pin := remover.keys.Link.Sign(format.PinHash(remover.Replica.Vault(), []format.Hash{rev.Hash}))
		d[2].take(remover.seal(d[2], &format.Letter{Revisions: []format.Signed{rev.Raw}, Pin: &pin}))
		if last := i == len(backlog)-1; d[2].has("bank") != last || last && rev.Kind != format.Checkpoint {
			t.Fatalf("after %d of %d revisions, the last a %v, the edit shows: %v", i+1, len(backlog), rev.Kind, d[2].has("bank"))
		}
	}
}
