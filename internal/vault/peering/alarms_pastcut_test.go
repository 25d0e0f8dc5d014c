package peering_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/internal/vault/status"
	"keystead.example/keystead/internal/vault/trust"
)

// lateEditErased has all agree to erase an edit that a phone made after a removal which was forgotten, and then brings that to light.
func lateEditErased(t *testing.T) (remover, nas *replicatest.Device) {
	return lateEditErasedAfter(t, func(remover, phone *replicatest.Device) { remover.Removes(phone.ID()) })
}

func lateEditErasedAfter(t *testing.T, remove func(remover, phone *replicatest.Device)) (remover, nas *replicatest.Device) {
	_, all := replicatest.NewVault(t, 3)
	nas, phone := all[1], all[2]
	remover = all[0].Reopened() // The original stands for its disk once that is put back.
	remove(remover, phone)
	phone.Put("late")
	phone.Put("junk")
	phone.Purge("junk")
	phone.Background.WriteCheckpoint()
	phone.Step()
	nas.Lock()
	if replicatest.Meet(all...); nas.StoresEdits() {
		t.Fatal("the nas has not erased")
	}
	for range 4 {
		replicatest.Meet(remover, nas)
	}
	remover.Expect("late")
	return remover, nas
}

func expectDoubt(want bool, all ...*replicatest.Device) {
	all[0].World.Helper()
	for i, d := range all {
		if d.Doubts(status.PastCut) != want {
			d.World.Errorf("device %d lacks %+v", i, d.Reporter.Lacks())
		}
	}
}

func TestAnEditPastACutIsInDoubtEverywhereUntilAnUnlockedDeviceHasAcknowledged(t *testing.T) {
	t.Parallel()
	remover, nas := lateEditErased(t)
	tablet, _ := remover.Invite("tablet")
	for range 3 {
		replicatest.Meet(remover, nas, tablet)
	}
	tablet.Expect("late")
	expectDoubt(true, remover, nas, tablet, remover.Reopened())

	nas.Acknowledges(findings.PastCut)
	replicatest.Meet(remover, nas, tablet)
	expectDoubt(false, nas)
	expectDoubt(true, remover, tablet)

	tablet.Acknowledges(findings.PastCut)
	desk, _ := remover.Invite("desk")
	for range 3 {
		replicatest.Meet(remover, nas, tablet, desk)
	}
	desk.Expect("late")
	expectDoubt(false, remover, nas, tablet, desk)
}

func TestARecoveryDoesNotEndTheDoubtAboutAnEditPastACut(t *testing.T) {
	t.Parallel()
	_, nas := lateEditErased(t)
	nas.Recovers()
	nas.Recovers()
	tablet, _ := nas.Invite("tablet")
	for range 3 {
		replicatest.Meet(nas, tablet)
	}
	tablet.Expect("late")
	expectDoubt(true, nas, nas.Reopened(), tablet)
	nas.Acknowledges(findings.PastCut)
	replicatest.Meet(nas, tablet)
	expectDoubt(false, nas, tablet)
}

// holdLateEdit returns a laptop and a nas that hold a removed phone's edit, and a keep for that under the nas's link key.
func holdLateEdit(t *testing.T, prepare func(nas *replicatest.Device)) (laptop, nas *replicatest.Device, keep *format.Letter) {
	_, all := replicatest.NewVault(t, 3)
	laptop, nas, phone := all[0], all[1], all[2]
	prepare(nas)
	nas.ShowsChain(laptop)
	replicatest.Meet(all...)
	replicatest.Meet(all...)
	laptop.Removes(phone.ID())
	phone.Put("late")
	replicatest.Meet(phone, nas)
	replicatest.Meet(laptop, nas)
	laptop.ExpectHeld("late")
	cut := format.Cut{Device: phone.ID(), Tips: nas.Graph().Tips(phone.ID())}
	op := &format.Op{Cuts: []format.Cut{cut}, After: trust.HashesOf(nas.Roster().Get(phone.ID()).Removals), Exact: true}
	act := nas.Forge(format.Header{Kind: format.Keep, Parents: nas.Graph().Frontier(), Op: op}) // Its time is before any recovery.
	return laptop, nas, nas.Enclose(new(format.Letter), []*format.Revision{act}, nil)
}

func TestALinkKeyCannotExtendAnExactCut(t *testing.T) {
	t.Parallel()
	laptop, nas, keep := holdLateEdit(t, func(*replicatest.Device) {})
	laptop = laptop.Reopened()
	nas.Send(laptop, keep)
	if laptop.ExpectHeld("late"); laptop.HasKept() || laptop.OpenFinding(findings.FalseKeep) == "" {
		t.Error("the keep is stored, or there is no alarm")
	}
	laptop.Removes(nas.ID())
	laptop.ExpectHeld("late")
	laptop.ExpectQuiet()
}

func TestWhatAFalseKeepAppliesIsInDoubt(t *testing.T) {
	t.Parallel()
	for _, prepare := range []func(*replicatest.Device){func(*replicatest.Device) {}, (*replicatest.Device).Recovers} {
		laptop, nas, keep := holdLateEdit(t, prepare)
		nas.Send(laptop, keep)
		laptop.Acknowledges(findings.FalseKeep)
		nas.Send(laptop, keep)
		laptop.Expect("late")
		expectDoubt(true, laptop)
	}
}

func TestADeviceThatWasOutTakesATrueKeep(t *testing.T) {
	t.Parallel()
	v, all := replicatest.NewVault(t, 3)
	laptop, nas, mislaid := all[0], all[1], all[2]
	rescued := laptop.BackupFor("rescued")
	laptop.Removes(mislaid.ID())
	replicatest.Meet(laptop, nas)
	v.OK(nas.Eraser.ConfirmRemoval(nas.Eraser.Unconfirmed()[0].Act.Hash))
	laptop.Put("bank")
	laptop.Put("junk")
	replicatest.Meet(laptop, nas)
	laptop.Purge("junk")
	laptop.Background.WriteCheckpoint()
	laptop.Step()
	if replicatest.Meet(laptop, nas); nas.StoresEdits() {
		t.Fatal("the nas has not erased")
	}
	v.OK(rescued.Recover(v.Paper, rescued.Keys, crypt.Wrapped{}, true, nas.ID(), mislaid.ID()))
	rescued.Step()
	replicatest.Meet(rescued, nas)
	for range 3 {
		replicatest.Meet(nas, mislaid)
	}
	if mislaid.Expect("bank"); !mislaid.HasKept() {
		t.Fatal("it has refused the keep")
	}
	mislaid.Acknowledges(findings.PastCut)
	for _, f := range mislaid.Findings.Newest() {
		if f.Kind.Severity() > findings.Info && !f.Resolved && f.Detail != findings.PastCut {
			t.Errorf("it has raised %s %s", f.Kind, f.Detail)
		}
	}
}
