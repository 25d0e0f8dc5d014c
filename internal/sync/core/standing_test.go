package core_test

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
)

// The founder's removal explains nothing about a newcomer's suspension, although it is in its chain of sponsors.
func TestSuspensionDoesNotApplyHeldEdits(t *testing.T) {
	r, d := newRig(t, 3)
	r.ok(d[1].Remove(d[0].Replica.ID()))
	d[0].put("planted")
	d[2].take(d[0].envelopes()...)
	meet(d[1:]...)
	r.elapsed += time.Hour
	r.ok(d[1].Remove(d[2].Replica.ID()))
	late := d[2].pair("late")
	if late.has("planted") || late.Status().Held == 0 {
		t.Fatal("the removed founder's edit was meant to be held")
	}
	late.put("own")
	removals := d[1].Replica.Roster().Get(d[2].Replica.ID()).Removals
	late.take(steal(d[1]).seal(late, &format.Letter{Acts: []format.Signed{removals[0].Raw}}))
	if late.Replica.Roster().Get(late.Replica.ID()).Paired() {
		t.Fatal("the newcomer was meant to be suspended")
	}
	if late.has("planted") || !late.has("own") {
		t.Error("a suspension changed what the device shows")
	}
	if r.ok(late.recoverVault()); late.has("planted") {
		t.Error("a recovery applied a held edit")
	}
}

func TestRefutedCheckpointStaysRefutedWhileLocked(t *testing.T) {
	r, d := newRig(t, 2)
	d[0].put("mine")
	meet(d...)
	thief, junk := steal(d[1]), []byte("not a snapshot")
	k := thief.sign(format.Header{Kind: format.Checkpoint, Parents: d[0].Replica.Graph().Frontier(), Chunks: []format.Hash{d[1].Replica.Wanted.PutChunk(junk)}, Op: &format.Op{Snapshot: 1, KeepsAll: true}}, nil)
	s := format.Statement{Device: d[1].Replica.ID(), Counter: 1 << 20, Bases: []format.Digest{thief.tips[0].Hash.Short()}}
	d[0].take(thief.seal(d[0], &format.Letter{Statement: format.NewStatement(d[1].Replica.Vault(), s, d[1].keys.Link.Sign).Raw, Acts: []format.Signed{k}, Chunks: [][]byte{junk}}))
	var err error
	d[0].Core, err = core.Open(r.config(d[0].disk))
	r.ok(err)
	d[0].flush()
	thief.send(d[0], thief.sign(accusation(r.list.Mailboxes[0]), nil))
	if d[0].Replica.Unlock(d[0].keys.Author); !d[0].has("mine") {
		t.Fatal("after a restart, the device erased its history for a checkpoint that it had refuted")
	}
}
