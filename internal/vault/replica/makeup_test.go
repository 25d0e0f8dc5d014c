package replica

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/compaction"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/records"
)

// signWithout signs a checkpoint of some records, which says that it has done without a revision.
func (f *folder) signWithout(state *records.State, lacked format.Ref, numbered bool) {
	f.ok(f.shareKeys(true))
	state.DoWithout([]format.Ref{lacked})
	h, chunks := f.summaries.DraftCheckpoint(&compaction.Scope{Frontier: f.local.Graph.Frontier(), Replayed: content.Replayed{State: state}})
	for id, data := range chunks {
		f.checkpoints.StoreChunk(id, data)
	}
	h.Op.Without = append(h.Op.Without, lacked)
	if numbered {
		h.Op.Lacks = content.RunsOf(state.Lacks())
	}
	_, err := f.write(f.asSelf(), h, nil)
	f.ok(err)
	f.review()
}

// giveUpOwnEdit has a thief write a password, and show another device a checkpoint that did without it.
func (f *folder) giveUpOwnEdit(to *folder) {
	// A first checkpoint that lacks a made-up edit keeps the second from being checked.
	f.signWithout(f.state(), format.Ref{Author: f.local.ID, Seq: 99}, true)
	to.catchUp(f)
	f.set("bank", "stolen")
	empty, err := records.Load(nil, nil)
	f.ok(err)
	f.signWithout(empty, f.local.Graph.Tips(f.local.ID)[0], true)
	to.catchUp(f)
}

// A removed device says that its checkpoint did without its own late edit, so that another device will sign a copy.
func TestAGivenUpEditIsNoWayPastARemoval(t *testing.T) {
	laptop := firstFolder(t)
	phone, desk := laptop.pair("phone", nil), laptop.pair("desk", nil)
	phone.take(laptop)
	desk.ok(desk.Remove(phone.local.ID))
	laptop.wait(time.Hour)
	phone.giveUpOwnEdit(laptop)
	laptop.Upkeep(false)
	laptop.take(desk)
	laptop.Upkeep(false)
	if _, err := laptop.state().Get("bank"); err == nil {
		t.Error("the removed device's edit applies")
	}
}

// The laptop knows of no peer but the thief, who agrees to his own checkpoint. Its copy must fall with his edit.
func TestACopyFallsWithTheEditThatItWasMadeFrom(t *testing.T) {
	laptop := firstFolder(t)
	phone := laptop.pair("phone", nil)
	desk := laptop.pair("desk", nil)
	phone.take(laptop)
	desk.ok(desk.Remove(phone.local.ID))
	laptop.wait(time.Hour)
	phone.giveUpOwnEdit(laptop)
	laptop.peers.Replace(nil) // as if all had agreed
	laptop.repairer.SearchGivenUp()
	laptop.background.WriteCheckpoint()
	if _, err := laptop.state().Get("bank"); err != nil {
		t.Fatal("the copy was meant to apply until the removal came")
	}
	laptop.take(desk)
	laptop.Upkeep(false)
	if _, err := laptop.state().Get("bank"); err == nil {
		t.Error("the removed device's edit applies")
	}
}

func TestAKeepIsAnnounced(t *testing.T) {
	laptop := firstFolder(t)
	phone, nas := laptop.pair("phone", nil), laptop.pair("nas", nil)
	phone.set("bank", "unseen")
	nas.take(phone)
	laptop.ok(laptop.RemoveAsEarlier(phone.local.ID))
	nas.take(laptop)
	nas.ok(nas.KeepAsEarlier(phone.local.ID))
	laptop.take(nas)
	notice := findings.Finding{Kind: findings.Membership, Devices: []format.DeviceID{nas.local.ID, phone.local.ID}, Detail: format.Keep.String()}
	if laptop.findings.Get(notice.Name()) == nil {
		t.Error("the laptop does not say who has made the removed phone's edit apply")
	}
}

// Each says that it did without something else, so by those lists alone each has what the other lacks.
func TestCheckpointsThatLackOneEditDoNotMakeUpForEachOther(t *testing.T) {
	laptop := firstFolder(t)
	phone := laptop.pair("phone", nil)
	first, second := laptop.set("bank", "first"), laptop.set("mail", "second")
	phone.take(laptop)
	laptop.take(phone)
	laptop.signWithout(laptop.state(), first.Ref, true)
	state := phone.state()
	state.DoWithout([]format.Ref{first.Ref})
	phone.signWithout(state, second.Ref, true)
	if laptop.catchUp(phone); len(laptop.checkpoints.Active()) != 2 {
		t.Fatalf("%d checkpoints are in use", len(laptop.checkpoints.Active()))
	}
	laptop.Upkeep(false)
	laptop.background.WriteCheckpoint()
	if lacks := laptop.state().Lacks(); lacks != nil || laptop.summaries.CheckpointDue() {
		t.Errorf("%d edits are still given up; another checkpoint is due: %v", len(lacks), laptop.summaries.CheckpointDue())
	}
}
