package replica_test

import (
	"crypto/rand"
	"errors"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/lab/memdisk"
)

// recoveredFromBackup returns a new device that is made from a backup of this one, and keeps the others.
func (d *device) recoveredFromBackup() *device { return d.recoveredAs("new", true) }

func (d *device) recoveredAs(name string, keepOthers bool) *device {
	v, disk := d.vault, new(memdisk.Tables)
	v.ok(replica.Dump(d.disk, func(w kv.Write) error { disk.Apply(w); return nil }))
	n := v.device(crypt.NewDevice(rand.Reader, name), disk)
	v.ok(n.LoadBackup())
	v.ok(n.Recover(v.paper, n.keys, crypt.Wrapped{}, keepOthers))
	n.commit()
	return n
}

// showsChain sends all of a device's admissions, in pages if they are many.
func (d *device) showsChain(to *device) {
	for _, page := range d.ChainPages([]*replica.Peer{replica.Asker(new(format.SignedStatement), nil)}) {
		m, err := to.Open(d.Seal(page, to.keys.Identity.LinkDH))
		d.vault.ok(err)
		if to.IsChainPage(m) {
			to.TakeChainPage(m)
		}
	}
	d.send(to, d.Enclose(new(format.Letter), d.Roster().Chain(d.Self()), nil))
}

func (d *device) expectWaiting(want ...string) {
	d.vault.Helper()
	var got []string
	for _, m := range d.reopened().Unapproved() {
		if got = append(got, m.Name); d.Roster().Get(m.ID).Paired() {
			d.vault.Errorf("%s waits, and is paired", m.Name)
		}
	}
	if !slices.Equal(got, want) {
		d.vault.Errorf("%q wait for approval, want %q", got, want)
	}
}

func TestADeviceThatTheBackupLacksWaitsUnderAnyKeys(t *testing.T) {
	t.Parallel()
	for name, disguise := range map[string]func(phone *device) *device{
		"its own":   func(phone *device) *device { return phone },
		"renewed":   func(phone *device) *device { phone.renew(); return phone },
		"recovered": func(phone *device) *device { phone.recover(); return phone },
		"a long chain": func(phone *device) *device {
			for range 40 {
				phone.renew()
			}
			return phone
		},
		"a machine that it paired": func(phone *device) *device { puppet, _ := phone.welcome("puppet"); return puppet },
	} {
		t.Run(name, func(t *testing.T) {
			v, d := newVault(t, 1)
			laptop := d[0]
			recovered := laptop.recoveredFromBackup()
			laptop.renew()
			phone, _ := laptop.welcome("phone")
			meet(laptop, phone)
			stranger := disguise(phone)
			stranger.showsChain(recovered)
			if recovered.expectWaiting("phone"); len(recovered.Peers()) != 1 {
				t.Fatalf("it has %d peers", len(recovered.Peers()))
			}
			id, refusing := recovered.Unapproved()[0].ID, recovered.reopened()
			refusing.removes(id)
			stranger.showsChain(refusing)
			if stranger != phone { // It may be an honest device, so it is asked about in its turn.
				if refusing.expectWaiting("puppet"); refusing.peer(stranger) != nil {
					t.Error("it is a peer after its sponsor's removal")
				}
				refusing.removes(stranger.ID())
				stranger.showsChain(refusing)
			}
			if refusing.expectWaiting(); refusing.peer(stranger) != nil {
				t.Error("it is a peer after the removal")
			}
			for i := 0; i < 2 && len(recovered.Unapproved()) > 0; i++ {
				v.ok(recovered.Approve(recovered.Unapproved()[0].ID))
				stranger.showsChain(recovered)
			}
			if recovered.expectWaiting(); recovered.peer(stranger) == nil {
				t.Error("it is no peer after the approval")
			}
		})
	}
}

func TestADeviceThatAPeerKnowsNeedsNoApproval(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 2)
	laptop, tablet := d[0], d[1]
	recovered := laptop.recoveredFromBackup()
	phone, _ := laptop.welcome("phone")
	meet(laptop, phone, tablet)
	phone.showsChain(recovered)
	recovered.expectWaiting("phone")
	meet(recovered, tablet)
	if recovered.expectWaiting(); recovered.peer(phone) == nil {
		t.Error("the phone is no peer")
	}

	watch, _ := tablet.welcome("watch")
	meet(tablet, watch)
	if watch.showsChain(recovered); recovered.peer(watch) == nil {
		t.Error("a device whose sponsor has answered is no peer")
	}
}

func TestADeviceThatTheBackupLacksCannotRemoveTheRecoveredOne(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 1)
	laptop := d[0]
	recovered := laptop.recoveredFromBackup()
	phone, _ := laptop.welcome("phone")
	meet(laptop, phone)
	// An admission by an unknown signer makes the dismissal pass for one that had no room for its chain.
	_, others := newVault(t, 2)
	acts := slices.Concat(phone.Roster().Chain(phone.Self()), others[0].Roster().Of(format.Admit))
	acts = append(acts, phone.forgeRemoval(&format.Op{Cuts: []format.Cut{{Device: recovered.ID()}}}))
	phone.send(recovered, phone.Enclose(&format.Letter{Purpose: format.Dismissal}, acts, nil))
	recovered.expectWaiting("phone")

	puppet, _ := phone.welcome("puppet")
	meet(phone, puppet)
	puppet.send(recovered, puppet.Enclose(&format.Letter{Purpose: format.Dismissal}, acts, nil))
	if recovered.expectWaiting("phone"); !recovered.Self().Paired() {
		t.Error("the recovered device is removed")
	}
}

func TestWhatAnotherRecoveryOfTheBackupPairedWaits(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 1)
	first := d[0].recoveredAs("first", true)
	second := d[0].recoveredAs("second", true)
	first.renew()
	second.renew()
	tablet, _ := first.welcome("tablet")
	meet(first, tablet)
	watch, _ := second.welcome("watch")
	meet(second, watch)

	// The tablet may have removed the first, or the first the tablet.
	for _, name := range []string{"first", "tablet"} {
		tablet.showsChain(second)
		if second.expectWaiting(name); second.peer(tablet) != nil {
			t.Fatalf("the tablet is a peer, and %s was not approved", name)
		}
		v.ok(second.Approve(second.Unapproved()[0].ID))
		second.commit()
	}
	if second.expectWaiting(); second.peer(tablet) == nil {
		t.Error("the tablet is no peer after the approvals")
	}

	watch.showsChain(first)
	first.expectWaiting("watch")
	if second.showsChain(first); first.peer(second) == nil {
		t.Error("the later recovery is no peer")
	}
}

func TestALaterRecoveryNeedsNoApprovalToTakeTheVaultBack(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 1)
	first := d[0].recoveredAs("first", true)
	second := d[0].recoveredAs("second", false)
	m, err := first.Open(second.Dismissal(first.keys.Identity.LinkDH, second.Roster().Of(format.Remove)))
	first.vault.ok(err)
	if first.Vet(m, true) {
		first.Take(m)
	}
	if first.Self().Paired() {
		t.Error("the earlier recovery stands")
	}
}

func TestADeviceStillWaitsAfterItsSponsorIsRemoved(t *testing.T) {
	t.Parallel()
	for _, remover := range []string{"the recovered device", "a peer"} {
		t.Run(remover, func(t *testing.T) {
			v, d := newVault(t, 2)
			laptop, nas := d[0], d[1]
			recovered := laptop.recoveredFromBackup()
			tablet, _ := laptop.welcome("tablet")
			meet(laptop, tablet)
			tablet.put("bank")
			tablet.showsChain(recovered)
			if remover == "a peer" {
				nas.removes(laptop.ID())
			} else {
				recovered.removes(laptop.ID())
			}
			meet(recovered, nas)
			recovered.expectWaiting("tablet")

			refusing := recovered.reopened()
			refusing.removes(tablet.ID())
			refusing.expectWaiting()

			v.ok(recovered.Approve(tablet.ID()))
			recovered.commit()
			meet(recovered, tablet, nas)
			recovered.expectWaiting()
			recovered.expect("bank")
			nas.expect("bank")
		})
	}
}

func TestARemovedSponsorUnderANewNameDoesNotWait(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 1)
	laptop, old := d[0], d[0].ID()
	recovered := laptop.recoveredFromBackup()
	laptop.keys = crypt.NewDevice(rand.Reader, "tablet")
	v.ok(laptop.Renew(laptop.keys, crypt.Wrapped{}, false))
	laptop.commit()
	laptop.showsChain(recovered)
	recovered.expectWaiting("tablet")
	recovered.removes(old)
	recovered.expectWaiting()
}

func TestThePaperKeyRemovesADeviceThatWaits(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 1)
	recovered := d[0].recoveredFromBackup()
	tablet, _ := d[0].welcome("tablet")
	meet(d[0], tablet)
	tablet.showsChain(recovered)
	if _, err := recovered.Overrule(crypt.NewDevice(rand.Reader, "wrong"), tablet.ID()); !errors.Is(err, replica.ErrPaperKey) {
		t.Fatalf("with another key: %v", err)
	}
	recovered.commit()
	recovered.expectWaiting("tablet")
	back, err := recovered.Overrule(v.paper, tablet.ID())
	v.ok(err)
	recovered.commit()
	tablet.showsChain(recovered)
	if recovered.expectWaiting(); len(back) > 0 || recovered.peer(tablet) != nil {
		t.Errorf("%d devices are back, and the tablet's peer is %v", len(back), recovered.peer(tablet))
	}
}

func TestASponsorThatAnsweredEarlierKeysNeedsNoApproval(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 2)
	laptop, tablet := d[0], d[1]
	recovered := laptop.recoveredFromBackup()
	meet(recovered, tablet)
	recovered.renew()
	recovered.renew()
	recovered = recovered.reopened()
	watch, _ := tablet.welcome("watch")
	meet(tablet, watch)
	phone, _ := laptop.welcome("phone")
	meet(laptop, phone)
	watch.showsChain(recovered)
	phone.showsChain(recovered)
	recovered.expectWaiting("phone")
}

func TestRemovingItsSponsorDoesNotLetInARecoveredDevice(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"tablet", "other"} {
		for when, early := range map[string]bool{"before it turns up": true, "while it waits": false} {
			t.Run(name+" "+when, func(t *testing.T) {
				v, d := newVault(t, 1)
				laptop := d[0]
				recovered := laptop.recoveredFromBackup()
				tablet, _ := laptop.welcome("tablet")
				meet(laptop, tablet)
				first := tablet.ID()
				tablet.keys = crypt.NewDevice(rand.Reader, name)
				v.ok(tablet.Recover(v.paper, tablet.keys, crypt.Wrapped{}, true))
				tablet.commit()
				if !early {
					tablet.showsChain(recovered)
				}
				recovered.removes(laptop.ID())
				tablet.showsChain(recovered)
				if recovered.expectWaiting("tablet"); recovered.peer(tablet) != nil {
					t.Fatal("it is a peer, and was not approved")
				}

				refusing := recovered.reopened()
				refusing.removes(first)
				tablet.showsChain(refusing)
				if refusing.expectWaiting(); refusing.peer(tablet) != nil {
					t.Error("it is a peer after the removal")
				}
				for i := 0; i < 2 && len(recovered.Unapproved()) > 0; i++ {
					v.ok(recovered.Approve(recovered.Unapproved()[0].ID))
					tablet.showsChain(recovered)
				}
				if recovered.expectWaiting(); recovered.peer(tablet) == nil {
					t.Error("it is no peer after the approval")
				}
			})
		}
	}
}

func TestAnApprovalDoesNotLetInWhatTheDeviceHadPaired(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 1)
	laptop := d[0]
	recovered := laptop.recoveredFromBackup()
	tablet, _ := laptop.welcome("tablet")
	meet(laptop, tablet)
	watch, _ := tablet.welcome("watch")
	meet(tablet, watch)
	watch.showsChain(recovered)
	recovered.removes(laptop.ID())
	v.ok(recovered.Approve(tablet.ID()))
	recovered.commit()
	watch.showsChain(recovered)
	if recovered.expectWaiting("watch"); recovered.peer(watch) != nil {
		t.Error("the watch is a peer, and was not approved")
	}
}

func TestADeviceThatTurnsUpAfterItsSponsorIsRemovedWaits(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 1)
	laptop := d[0]
	recovered := laptop.recoveredFromBackup()
	tablet, _ := laptop.welcome("tablet")
	meet(laptop, tablet)
	watch, _ := tablet.welcome("watch")
	meet(tablet, watch)
	watch.put("bank")
	recovered.removes(laptop.ID())
	watch.showsChain(recovered)
	recovered.expectWaiting("tablet")
	recovered.removes(tablet.ID())
	tablet.showsChain(recovered)
	recovered.expectWaiting()
	watch.showsChain(recovered)
	if recovered.expectWaiting("watch"); recovered.peer(watch) != nil {
		t.Fatal("the watch is a peer, and was not approved")
	}
	v.ok(recovered.Approve(watch.ID()))
	recovered.commit()
	meet(recovered, watch)
	recovered.expectWaiting()
	recovered.expect("bank")
}

func TestADeviceThatTurnsUpAfterAMonthWaits(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 1)
	laptop := d[0]
	recovered := laptop.recoveredFromBackup()
	tablet, _ := laptop.welcome("tablet")
	meet(laptop, tablet)
	recovered.removes(laptop.ID())
	v.at(31*24*time.Hour, func() { tablet.showsChain(recovered) })
	var wrong error
	if len(recovered.Unapproved()) == 0 {
		wrong = errors.New("the tablet is not listed")
	}
	knownbug.Shows(t, "S4-what-the-wait-for-approval-gets-wrong", wrong)
}

func TestASponsorThatAnsweredUnderItsEarlierKeysNeedsNoApproval(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 2)
	phone := d[1]
	recovered := d[0].recoveredFromBackup()
	meet(recovered, phone)
	recovered.renew()
	phone.renew()
	phone.send(recovered, phone.Enclose(new(format.Letter), phone.Roster().Acts, nil))
	tablet, _ := phone.welcome("tablet")
	meet(phone, tablet)
	var wrong error
	if tablet.showsChain(recovered); recovered.peer(tablet) == nil {
		wrong = errors.New("the tablet waits")
	}
	knownbug.Shows(t, "S4-what-the-wait-for-approval-gets-wrong", wrong)
}

func TestWhatADeviceRemovedBeforeTheBackupPairsIsNotListed(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 2)
	laptop, phone := d[0], d[1]
	laptop.removes(phone.ID())
	recovered := laptop.recoveredFromBackup()
	machine, _ := phone.welcome("tablet")
	meet(phone, machine)
	if machine.showsChain(recovered); recovered.peer(machine) != nil {
		t.Fatal("the thief's machine is a peer")
	}
	var wrong error
	if len(recovered.Unapproved()) > 0 {
		wrong = errors.New("the thief's machine is listed")
	}
	knownbug.Shows(t, "S4-what-the-wait-for-approval-gets-wrong", wrong)
}
