package replica_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/replica"
)

func (d *device) storesEdits() bool {
	return slices.ContainsFunc(d.Graph().Log(), func(n *history.Node) bool { return n.Kind == format.Edit })
}

// expectWaitFor requires a checkpoint that only one device has yet to agree to, and that nothing is erased.
func (d *device) expectWaitFor(absent *device) {
	d.vault.Helper()
	if wait := d.Eraser.ErasingWait(); !slices.Equal(wait.Devices, []format.DeviceID{absent.ID()}) || wait.Removals != nil || d.Attic.Lasts() != 0 {
		d.vault.Errorf("%s has erased, or does not wait for %s alone: %+v", d.Self().Name, absent.Self().Name, wait)
	}
}

// expectUnconfirmed takes a line such as "d0 removed d1" for each removal.
func (d *device) expectUnconfirmed(want ...string) {
	d.vault.Helper()
	var got []string
	for _, u := range d.Eraser.Unconfirmed() {
		for _, m := range u.Out {
			got = append(got, fmt.Sprint(u.Signer.Name, " removed ", m.Name))
		}
	}
	if !slices.Equal(got, want) {
		d.vault.Errorf("on %s, unconfirmed: %q, want %q", d.Self().Name, got, want)
	}
}

// purgeAmong writes a purge and its checkpoint, and has some devices meet each week for a year.
func (d *device) purgeAmong(all ...*device) {
	d.put("junk")
	d.purge("junk")
	d.Aside.WriteCheckpoint()
	d.commit()
	for i := range 365 {
		d.vault.wall += 24 * 3600_000
		for _, each := range all {
			each.RequestUpkeep()
			each.commit()
		}
		if i%7 == 0 {
			meet(all...)
		}
	}
}

func TestNothingIsErasedUntilAnAbsentDeviceAgrees(t *testing.T) {
	t.Parallel()
	_, all := newVault(t, 3)
	all[0].purgeAmong(all[:2]...)
	all[0].expectWaitFor(all[2])
	all[1].expectWaitFor(all[2])
	meet(all...)
	for _, d := range all {
		if d.storesEdits() || d.Eraser.ErasingWait().Since != 0 {
			t.Errorf("%s has not erased, or still waits", d.Self().Name)
		}
	}
}

func TestAThiefCannotRemoveThoseWhoHaveNotAgreed(t *testing.T) {
	t.Parallel()
	v, all := newVault(t, 3)
	thief, nas := all[0], all[1]
	thief.removes(all[2].ID())
	nas.Lock()
	thief.purgeAmong(thief, nas)
	nas.expectUnconfirmed("d0 removed d2")
	if wait := nas.Eraser.ErasingWait(); !nas.storesEdits() || len(wait.Removals) != 1 || wait.Devices != nil {
		t.Fatalf("the nas has erased, or does not say why not: %+v", wait)
	}
	if err := nas.Eraser.ConfirmRemoval(nas.Vault()); !errors.Is(err, replica.ErrNotFound) {
		t.Errorf("confirming what is no removal gives %v", err)
	}
	v.ok(nas.Eraser.ConfirmRemoval(nas.Eraser.Unconfirmed()[0].Act.Hash))
	if nas.commit(); nas.storesEdits() {
		t.Error("the nas does not erase once the owner has confirmed")
	}
	nas.reopened().expectUnconfirmed()
}

func TestAWelcomeConfirmsOnlyTheRemovalsBeforeIt(t *testing.T) {
	t.Parallel()
	for _, renewals := range []int{1, 20} { // With twenty, the welcome is a short one.
		_, all := newVault(t, 3)
		for range renewals {
			all[0].renew()
			meet(all...)
		}
		newcomer, _ := all[0].welcome("new")
		all[0].removes(all[2].ID())
		for range 3 {
			meet(all[0], all[1], newcomer)
		}
		if newcomer.Joining() {
			t.Fatal("it has not joined")
		}
		newcomer.expectUnconfirmed("d0 removed d2")
		newcomer.reopened().expectUnconfirmed("d0 removed d2")
	}
}

func TestAFoldersOwnRemovalsStayConfirmedUnderNewKeys(t *testing.T) {
	t.Parallel()
	v, all := newVault(t, 4)
	laptop := all[0]
	laptop.removes(all[3].ID())
	laptop.renew()
	laptop.expectUnconfirmed()
	meet(all[:3]...)
	all[1].expectUnconfirmed("d0 removed d3", "d0 removed d0")
	all[1].removes(all[2].ID())
	meet(all[:2]...)
	laptop.expectUnconfirmed("d1 removed d2")
	laptop.keys = crypt.NewDevice(rand.Reader, "recovered")
	v.ok(laptop.Recover(v.paper, laptop.keys, crypt.Wrapped{}, false))
	laptop.commit()
	laptop.expectUnconfirmed()
}

// The remover is a copy of a disk from before that agreed, so its cut leaves out what the others have erased.
func TestNoCutReachesUnderAnAgreedCheckpoint(t *testing.T) {
	t.Parallel()
	_, all := newVault(t, 3)
	nas, phone := all[1], all[2]
	forgetful := all[0].reopened()
	forgetful.removes(phone.ID())
	phone.put("bank")
	phone.put("junk")
	phone.purge("junk")
	phone.Aside.WriteCheckpoint()
	phone.commit()
	if meet(all...); nas.storesEdits() {
		t.Fatal("the nas has not erased")
	}
	restored := nas.reopened() // It can sign no keep until it is refilled.
	restored.MarkRestored()
	forgetful.send(restored, forgetful.Enclose(new(format.Letter), forgetful.Roster().Of(format.Remove), nil))
	if restored.Roster().Get(phone.ID()).Paired() || len(restored.Roster().Of(format.Keep)) > 0 {
		t.Fatal("the restored nas has not heard of the removal, or has signed a keep")
	}
	for range 4 {
		meet(forgetful, nas)
	}
	for _, d := range []*device{nas, nas.reopened(), restored, forgetful} {
		if d.expect("bank"); d.Reporter.Status().Held != 0 || d.Statement().Holes != nil {
			t.Errorf("%s holds something, or has holes", d.Self().Name)
		}
	}
}

func TestWhatWasErasedOnATimeoutIsNotAgreedAndConfirmsNoRemoval(t *testing.T) {
	t.Parallel()
	v, all := newVault(t, 4)
	v.timeout = true
	laptop, nas, drawer := all[0], all[1], all[2]
	drawer.removes(laptop.ID())
	laptop.removes(all[3].ID())
	laptop.put("bank")
	laptop.purgeAmong(laptop, nas)
	v.timeout = false
	nas.ForgetLedger()
	nas.commit()
	nas = nas.reopened()
	nas.expectUnconfirmed("d0 removed d3")
	if drawer.tell(nas); nas.Statement().Holes == nil {
		t.Error("a checkpoint that the drawer never saw is not judged again")
	}
}

// On a timeout the nas would erase to the thief's checkpoint, and could then only salvage and guess.
func TestAThiefWhoIsHeardAloneForAYearCostsNothing(t *testing.T) {
	t.Parallel()
	_, all := newVault(t, 3)
	laptop, nas, thief := all[0], all[1], all[2]
	laptop.removes(thief.ID())
	nas.put("bank")
	nas.Lock()
	meet(nas, thief)
	thief.purge("bank")
	thief.purgeAmong(thief, nas)
	for range 3 {
		meet(laptop, nas)
	}
	nas.Unlock(nas.keys.Author)
	for _, d := range []*device{laptop, nas} {
		if d.expect("bank"); d.Statement().Holes != nil {
			t.Errorf("%s has holes", d.Self().Name)
		}
	}
}
