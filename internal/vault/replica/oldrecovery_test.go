package replica_test

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// These vaults were recovered from a backup by an earlier release, and have no roll.

func recoveredAsEarlier(d *replicatest.Device, name string) *replicatest.Device {
	n := d.BackupFor(name)
	d.World.OK(n.RecoverAsEarlier(d.World.Paper, n.Keys))
	n.Step()
	return n
}

func recoverAsEarlier(d *replicatest.Device) {
	d.Keys = crypt.NewDevice(rand.Reader, d.Keys.Identity.Name)
	d.World.OK(d.RecoverAsEarlier(d.World.Paper, d.Keys))
	d.Step()
}

func TestADeviceThatTheBackupLacksWaitsUnderAnyKeys(t *testing.T) {
	t.Parallel()
	for name, disguise := range map[string]func(phone *replicatest.Device) *replicatest.Device{
		"its own":   func(phone *replicatest.Device) *replicatest.Device { return phone },
		"renewed":   func(phone *replicatest.Device) *replicatest.Device { phone.TakeNewKeys(); return phone },
		"recovered": func(phone *replicatest.Device) *replicatest.Device { recoverAsEarlier(phone); return phone },
		"a long chain": func(phone *replicatest.Device) *replicatest.Device {
			for range 40 {
				phone.TakeNewKeys()
			}
			return phone
		},
		"a machine that it paired": func(phone *replicatest.Device) *replicatest.Device {
			puppet, _ := phone.Invite("puppet")
			return puppet
		},
	} {
		t.Run(name, func(t *testing.T) {
			v, d := replicatest.NewVault(t, 1)
			laptop := d[0]
			recovered := recoveredAsEarlier(laptop, "new")
			laptop.TakeNewKeys()
			phone, _ := laptop.Invite("phone")
			replicatest.Meet(laptop, phone)
			stranger := disguise(phone)
			stranger.ShowsChain(recovered)
			if recovered.ExpectWaiting("phone"); len(recovered.Peers.All()) != 1 {
				t.Fatalf("it has %d peers", len(recovered.Peers.All()))
			}
			id, refusing := recovered.Strangers.Unapproved()[0].ID, recovered.Reopened()
			refusing.Removes(id)
			stranger.ShowsChain(refusing)
			if refusing.ExpectWaiting(); refusing.Peer(stranger) != nil {
				t.Error("it is a peer after the removal")
			}
			for i := 0; i < 2 && len(recovered.Strangers.Unapproved()) > 0; i++ {
				v.OK(recovered.Approve(recovered.Strangers.Unapproved()[0].ID))
				stranger.ShowsChain(recovered)
			}
			if recovered.ExpectWaiting(); recovered.Peer(stranger) == nil {
				t.Error("it is no peer after the approval")
			}
		})
	}
}

func TestADeviceThatAPeerKnowsNeedsNoApproval(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 2)
	laptop, tablet := d[0], d[1]
	recovered := recoveredAsEarlier(laptop, "new")
	phone, _ := laptop.Invite("phone")
	replicatest.Meet(laptop, phone, tablet)
	phone.ShowsChain(recovered)
	recovered.ExpectWaiting("phone")
	replicatest.Meet(recovered, tablet)
	if recovered.ExpectWaiting(); recovered.Peer(phone) == nil {
		t.Error("the phone is no peer")
	}

	watch, _ := tablet.Invite("watch")
	replicatest.Meet(tablet, watch)
	if watch.ShowsChain(recovered); recovered.Peer(watch) == nil {
		t.Error("a device whose sponsor has answered is no peer")
	}
}

func TestWhatAnotherRecoveryOfTheBackupPairedWaits(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 1)
	first := recoveredAsEarlier(d[0], "first")
	second := recoveredAsEarlier(d[0], "second")
	first.TakeNewKeys()
	second.TakeNewKeys()
	tablet, _ := first.Invite("tablet")
	replicatest.Meet(first, tablet)
	watch, _ := second.Invite("watch")
	replicatest.Meet(second, watch)

	// The tablet may have removed the first, or the first the tablet.
	for _, name := range []string{"first", "tablet"} {
		tablet.ShowsChain(second)
		if second.ExpectWaiting(name); second.Peer(tablet) != nil {
			t.Fatalf("the tablet is a peer, and %s was not approved", name)
		}
		v.OK(second.Approve(second.Strangers.Unapproved()[0].ID))
		second.Step()
	}
	if second.ExpectWaiting(); second.Peer(tablet) == nil {
		t.Error("the tablet is no peer after the approvals")
	}

	watch.ShowsChain(first)
	first.ExpectWaiting("watch")
	if second.ShowsChain(first); first.Peer(second) == nil {
		t.Error("the later recovery is no peer")
	}
}

func TestASponsorThatAnsweredEarlierKeysNeedsNoApproval(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 2)
	laptop, tablet := d[0], d[1]
	recovered := recoveredAsEarlier(laptop, "new")
	replicatest.Meet(recovered, tablet)
	recovered.TakeNewKeys()
	recovered.TakeNewKeys()
	recovered = recovered.Reopened()
	watch, _ := tablet.Invite("watch")
	replicatest.Meet(tablet, watch)
	phone, _ := laptop.Invite("phone")
	replicatest.Meet(laptop, phone)
	watch.ShowsChain(recovered)
	phone.ShowsChain(recovered)
	recovered.ExpectWaiting("phone")
}

func TestRemovingItsSponsorDoesNotLetInARecoveredDevice(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"tablet", "other"} {
		for when, early := range map[string]bool{"before it turns up": true, "while it waits": false} {
			t.Run(name+" "+when, func(t *testing.T) {
				v, d := replicatest.NewVault(t, 1)
				laptop := d[0]
				recovered := recoveredAsEarlier(laptop, "new")
				tablet, _ := laptop.Invite("tablet")
				replicatest.Meet(laptop, tablet)
				first := tablet.ID()
				tablet.Keys = crypt.NewDevice(rand.Reader, name)
				v.OK(tablet.RecoverAsEarlier(v.Paper, tablet.Keys))
				tablet.Step()
				if !early {
					tablet.ShowsChain(recovered)
				}
				recovered.Removes(laptop.ID())
				tablet.ShowsChain(recovered)
				if recovered.ExpectWaiting("tablet"); recovered.Peer(tablet) != nil {
					t.Fatal("it is a peer, and was not approved")
				}

				refusing := recovered.Reopened()
				refusing.Removes(first)
				tablet.ShowsChain(refusing)
				if refusing.ExpectWaiting(); refusing.Peer(tablet) != nil {
					t.Error("it is a peer after the removal")
				}
				for i := 0; i < 2 && len(recovered.Strangers.Unapproved()) > 0; i++ {
					v.OK(recovered.Approve(recovered.Strangers.Unapproved()[0].ID))
					tablet.ShowsChain(recovered)
				}
				if recovered.ExpectWaiting(); recovered.Peer(tablet) == nil {
					t.Error("it is no peer after the approval")
				}
			})
		}
	}
}

func TestAnApprovalDoesNotLetInWhatTheDeviceHadPaired(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 1)
	laptop := d[0]
	recovered := recoveredAsEarlier(laptop, "new")
	tablet, _ := laptop.Invite("tablet")
	replicatest.Meet(laptop, tablet)
	watch, _ := tablet.Invite("watch")
	replicatest.Meet(tablet, watch)
	watch.ShowsChain(recovered)
	recovered.Removes(laptop.ID())
	v.OK(recovered.Approve(tablet.ID()))
	recovered.Step()
	watch.ShowsChain(recovered)
	if recovered.ExpectWaiting("watch"); recovered.Peer(watch) != nil {
		t.Error("the watch is a peer, and was not approved")
	}
}

func TestARollEndsTheWaitOfAnEarlierRecovery(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 3)
	laptop, sleeper, sold := d[0], d[1], d[2]
	recovered := recoveredAsEarlier(laptop, "new")
	tablet, _ := laptop.Invite("tablet")
	replicatest.Meet(laptop, tablet, sleeper)
	if tablet.ShowsChain(recovered); !recovered.Strangers.NeedsRoll() {
		t.Fatal("no roll is asked for")
	}
	recovered.Overrules(sold.ID())
	if recovered.ExpectWaiting("tablet"); recovered.Strangers.NeedsRoll() {
		t.Error("a roll is still asked for")
	}
	replicatest.Meet(recovered, sleeper, tablet)
	if recovered.ExpectWaiting("tablet"); sleeper.Peer(tablet) != nil || sleeper.Peer(recovered) == nil {
		t.Error("the sleeper has the wrong peers")
	}
}
