package replica_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// expectUnconfirmed takes a line such as "d0 removed d1" for each removal.
func expectUnconfirmed(d *replicatest.Device, want ...string) {
	d.World.Helper()
	var got []string
	for _, u := range d.Eraser.Unconfirmed() {
		for _, m := range u.Out {
			got = append(got, fmt.Sprint(u.Signer.Name, " removed ", m.Name))
		}
	}
	if !slices.Equal(got, want) {
		d.World.Errorf("on %s, unconfirmed: %q, want %q", d.Self().Name, got, want)
	}
}

func TestNothingIsErasedUntilAnAbsentDeviceAgrees(t *testing.T) {
	t.Parallel()
	_, all := replicatest.NewVault(t, 3)
	all[0].PurgeAmong(all[:2]...)
	all[0].ExpectWaitFor(all[2])
	all[1].ExpectWaitFor(all[2])
	replicatest.Meet(all...)
	for _, d := range all {
		if d.StoresEdits() || d.Eraser.ErasingWait().Since != 0 {
			t.Errorf("%s has not erased, or still waits", d.Self().Name)
		}
	}
}

func TestAThiefCannotRemoveThoseWhoHaveNotAgreed(t *testing.T) {
	t.Parallel()
	v, all := replicatest.NewVault(t, 3)
	thief, nas := all[0], all[1]
	thief.Removes(all[2].ID())
	nas.Lock()
	thief.PurgeAmong(thief, nas)
	expectUnconfirmed(nas, "d0 removed d2")
	if wait := nas.Eraser.ErasingWait(); !nas.StoresEdits() || len(wait.Removals) != 1 || wait.Devices != nil {
		t.Fatalf("the nas has erased, or does not say why not: %+v", wait)
	}
	if err := nas.Eraser.ConfirmRemoval(nas.Vault()); !errors.Is(err, replica.ErrNotFound) {
		t.Errorf("confirming what is no removal gives %v", err)
	}
	v.OK(nas.Eraser.ConfirmRemoval(nas.Eraser.Unconfirmed()[0].Act.Hash))
	if nas.Step(); nas.StoresEdits() {
		t.Error("the nas does not erase once the owner has confirmed")
	}
	expectUnconfirmed(nas.Reopened())
}

func TestAWelcomeConfirmsOnlyTheRemovalsBeforeIt(t *testing.T) {
	t.Parallel()
	for _, renewals := range []int{1, 20} { // With twenty, the welcome is a short one.
		_, all := replicatest.NewVault(t, 3)
		for range renewals {
			all[0].TakeNewKeys()
			replicatest.Meet(all...)
		}
		newcomer, _ := all[0].Invite("new")
		all[0].Removes(all[2].ID())
		for range 3 {
			replicatest.Meet(all[0], all[1], newcomer)
		}
		if newcomer.Joining() {
			t.Fatal("it has not joined")
		}
		expectUnconfirmed(newcomer, "d0 removed d2")
		expectUnconfirmed(newcomer.Reopened(), "d0 removed d2")
	}
}

func TestAFoldersOwnRemovalsStayConfirmedUnderNewKeys(t *testing.T) {
	t.Parallel()
	v, all := replicatest.NewVault(t, 4)
	laptop := all[0]
	laptop.Removes(all[3].ID())
	laptop.TakeNewKeys()
	expectUnconfirmed(laptop)
	replicatest.Meet(all[:3]...)
	expectUnconfirmed(all[1], "d0 removed d3", "d0 removed d0")
	all[1].Removes(all[2].ID())
	replicatest.Meet(all[:2]...)
	expectUnconfirmed(laptop, "d1 removed d2")
	laptop.Keys = crypt.NewDevice(rand.Reader, "recovered")
	v.OK(laptop.Recover(v.Paper, laptop.Keys, crypt.Wrapped{}, false))
	laptop.Step()
	expectUnconfirmed(laptop)
}

// The remover is a copy of a disk from before that agreed, so its cut leaves out what the others have erased.
func TestNoCutReachesUnderAnAgreedCheckpoint(t *testing.T) {
	t.Parallel()
	_, all := replicatest.NewVault(t, 3)
	nas, phone := all[1], all[2]
	forgetful := all[0].Reopened()
	forgetful.Removes(phone.ID())
	phone.Put("bank")
	phone.Put("junk")
	phone.Purge("junk")
	phone.Background.WriteCheckpoint()
	phone.Step()
	if replicatest.Meet(all...); nas.StoresEdits() {
		t.Fatal("the nas has not erased")
	}
	restored := nas.Reopened() // It can sign no keep until it is refilled.
	restored.MarkRestored()
	forgetful.Send(restored, forgetful.Enclose(new(format.Letter), forgetful.Roster().Of(format.Remove), nil))
	if restored.Roster().Get(phone.ID()).Paired() || len(restored.Roster().Of(format.Keep)) > 0 {
		t.Fatal("the restored nas has not heard of the removal, or has signed a keep")
	}
	for range 4 {
		replicatest.Meet(forgetful, nas)
	}
	for _, d := range []*replicatest.Device{nas, nas.Reopened(), restored, forgetful} {
		if d.Expect("bank"); d.Reporter.Status().Held != 0 || d.Statement().Holes != nil {
			t.Errorf("%s holds something, or has holes", d.Self().Name)
		}
	}
}

func TestWhatWasErasedOnATimeoutIsNotAgreedAndConfirmsNoRemoval(t *testing.T) {
	t.Parallel()
	v, all := replicatest.NewVault(t, 4)
	v.Timeout = true
	laptop, nas, drawer := all[0], all[1], all[2]
	drawer.Removes(laptop.ID())
	laptop.Removes(all[3].ID())
	laptop.Put("bank")
	laptop.PurgeAmong(laptop, nas)
	v.Timeout = false
	nas.ForgetLedger()
	nas.Step()
	nas = nas.Reopened()
	expectUnconfirmed(nas, "d0 removed d3")
	if drawer.Tell(nas); nas.Statement().Holes == nil {
		t.Error("a checkpoint that the drawer never saw is not judged again")
	}
}

// On a timeout the nas would erase to the thief's checkpoint, and could then only salvage and guess.
func TestAThiefWhoIsHeardAloneForAYearCostsNothing(t *testing.T) {
	t.Parallel()
	_, all := replicatest.NewVault(t, 3)
	laptop, nas, thief := all[0], all[1], all[2]
	laptop.Removes(thief.ID())
	nas.Put("bank")
	nas.Lock()
	replicatest.Meet(nas, thief)
	thief.Purge("bank")
	thief.PurgeAmong(thief, nas)
	for range 3 {
		replicatest.Meet(laptop, nas)
	}
	nas.Unlock(nas.Keys.Author)
	for _, d := range []*replicatest.Device{laptop, nas} {
		if d.Expect("bank"); d.Statement().Holes != nil {
			t.Errorf("%s has holes", d.Self().Name)
		}
	}
}
