package replica_test

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
)

// These vaults were recovered from a backup by an earlier release, and have no roll.

func (d *device) recoveredAsEarlier(name string) *device {
	n := d.backupFor(name)
	d.vault.ok(n.RecoverAsEarlier(d.vault.paper, n.keys))
	n.commit()
	return n
}

func (d *device) recoverAsEarlier() {
	d.keys = crypt.NewDevice(rand.Reader, d.keys.Identity.Name)
	d.vault.ok(d.RecoverAsEarlier(d.vault.paper, d.keys))
	d.commit()
}

func TestADeviceThatTheBackupLacksWaitsUnderAnyKeys(t *testing.T) {
	t.Parallel()
	for name, disguise := range map[string]func(phone *device) *device{
		"its own":   func(phone *device) *device { return phone },
		"renewed":   func(phone *device) *device { phone.renew(); return phone },
		"recovered": func(phone *device) *device { phone.recoverAsEarlier(); return phone },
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
			recovered := laptop.recoveredAsEarlier("new")
			laptop.renew()
			phone, _ := laptop.welcome("phone")
			meet(laptop, phone)
			stranger := disguise(phone)
			stranger.showsChain(recovered)
			if recovered.expectWaiting("phone"); len(recovered.Peers()) != 1 {
				t.Fatalf("it has %d peers", len(recovered.Peers()))
			}
			id, refusing := recovered.Strangers.Unapproved()[0].ID, recovered.reopened()
			refusing.removes(id)
			stranger.showsChain(refusing)
			if refusing.expectWaiting(); refusing.peer(stranger) != nil {
				t.Error("it is a peer after the removal")
			}
			for i := 0; i < 2 && len(recovered.Strangers.Unapproved()) > 0; i++ {
				v.ok(recovered.Approve(recovered.Strangers.Unapproved()[0].ID))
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
	recovered := laptop.recoveredAsEarlier("new")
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

func TestWhatAnotherRecoveryOfTheBackupPairedWaits(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 1)
	first := d[0].recoveredAsEarlier("first")
	second := d[0].recoveredAsEarlier("second")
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
		v.ok(second.Approve(second.Strangers.Unapproved()[0].ID))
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

func TestASponsorThatAnsweredEarlierKeysNeedsNoApproval(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 2)
	laptop, tablet := d[0], d[1]
	recovered := laptop.recoveredAsEarlier("new")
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
				recovered := laptop.recoveredAsEarlier("new")
				tablet, _ := laptop.welcome("tablet")
				meet(laptop, tablet)
				first := tablet.ID()
				tablet.keys = crypt.NewDevice(rand.Reader, name)
				v.ok(tablet.RecoverAsEarlier(v.paper, tablet.keys))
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
				for i := 0; i < 2 && len(recovered.Strangers.Unapproved()) > 0; i++ {
					v.ok(recovered.Approve(recovered.Strangers.Unapproved()[0].ID))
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
	recovered := laptop.recoveredAsEarlier("new")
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

func TestARollEndsTheWaitOfAnEarlierRecovery(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 3)
	laptop, sleeper, sold := d[0], d[1], d[2]
	recovered := laptop.recoveredAsEarlier("new")
	tablet, _ := laptop.welcome("tablet")
	meet(laptop, tablet, sleeper)
	if tablet.showsChain(recovered); !recovered.Strangers.NeedsRoll() {
		t.Fatal("no roll is asked for")
	}
	recovered.overrules(sold.ID())
	if recovered.expectWaiting("tablet"); recovered.Strangers.NeedsRoll() {
		t.Error("a roll is still asked for")
	}
	meet(recovered, sleeper, tablet)
	if recovered.expectWaiting("tablet"); sleeper.peer(tablet) != nil || sleeper.peer(recovered) == nil {
		t.Error("the sleeper has the wrong peers")
	}
}
