package letters_test

import (
	"crypto/rand"
	"errors"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/erase"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// recoveredFromBackup returns a new device that is made from a backup of this one, and keeps the others.
func recoveredFromBackup(d *replicatest.Device) *replicatest.Device {
	return d.RecoveredAs("new", true)
}

func approves(d *replicatest.Device, id format.DeviceID) {
	d.World.Helper()
	d.World.OK(d.Approve(id))
	d.Step()
}

func TestADeviceThatARollHasMissedWaitsUnderAnyKeys(t *testing.T) {
	t.Parallel()
	for renewals := range 4 {
		_, d := replicatest.NewVault(t, 1)
		laptop := d[0]
		recovered := recoveredFromBackup(laptop)
		phone, _ := laptop.Invite("phone")
		replicatest.Meet(laptop, phone)
		phone.Put("first")
		for range renewals {
			phone.ShowsChain(recovered)
			phone.TakeNewKeys()
		}
		phone.Put("last")
		phone.ShowsChain(recovered)
		if recovered.ExpectWaiting("phone"); recovered.Roster().Get(phone.ID()) != nil {
			t.Fatal("a stranger's own word for its admission is stored")
		}
		refusing := recovered.Reopened()
		refusing.Removes(phone.ID())
		phone.ShowsChain(refusing)
		if refusing.ExpectWaiting(); refusing.Peer(phone) != nil {
			t.Error("it is a peer after the removal")
		}
		approves(recovered, phone.ID())
		replicatest.Meet(recovered, phone)
		if recovered.ExpectWaiting(); len(recovered.Peers.All()) != 2 || phone.Peer(recovered) == nil {
			t.Errorf("after %d renewals and the approval, it has %d peers", renewals, len(recovered.Peers.All()))
		}
		recovered.Expect("first", "last")
	}
}

func TestADeviceThatARollHasMissedIsSuspendedOnEveryDevice(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 2)
	laptop, tablet := d[0], d[1]
	recovered := recoveredFromBackup(laptop)
	phone, _ := laptop.Invite("phone")
	replicatest.Meet(laptop, phone, tablet)
	phone.Put("bank")
	replicatest.Meet(phone, tablet)
	replicatest.Meet(recovered, tablet)
	recovered.ExpectWaiting("phone")
	for _, on := range []*replicatest.Device{recovered, tablet} {
		if on.ExpectNo("bank"); on.Peer(phone) != nil {
			t.Errorf("the phone is a peer of %s", on.Self().Name)
		}
	}
	approves(tablet, phone.ID())
	tablet.TakeNewKeys()
	watch, _ := tablet.Invite("watch")
	replicatest.Meet(tablet, watch, phone)
	if watch.ShowsChain(recovered); recovered.Peer(watch) == nil {
		t.Error("a device that was paired after the roll is no peer")
	}
	replicatest.Meet(recovered, tablet, phone)
	recovered.ExpectWaiting()
	recovered.Expect("bank")
}

func TestApprovingADeviceLetsInNeitherItsSponsorNorWhatItPaired(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 1)
	laptop := d[0]
	recovered := recoveredFromBackup(laptop)
	tablet, _ := laptop.Invite("tablet")
	replicatest.Meet(laptop, tablet)
	watch, _ := tablet.Invite("watch")
	replicatest.Meet(tablet, watch)
	ring, _ := watch.Invite("ring")
	replicatest.Meet(watch, ring)
	watch.Put("bank")
	recovered.Removes(laptop.ID())
	watch.ShowsChain(recovered)
	recovered.ExpectWaiting("watch")
	approves(recovered, watch.ID())
	replicatest.Meet(recovered, watch)
	recovered.ExpectWaiting("ring", "tablet")
	recovered.Expect("bank")
}

func TestADeviceThatTurnsUpAMonthAfterItsSponsorsRemovalWaits(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 1)
	laptop := d[0]
	recovered := recoveredFromBackup(laptop)
	tablet, _ := laptop.Invite("tablet")
	replicatest.Meet(laptop, tablet)
	recovered.Removes(laptop.ID())
	v.At(31*24*time.Hour, func() { tablet.ShowsChain(recovered) })
	recovered.ExpectWaiting("tablet")

	// If the laptop was stolen, its thief can go on like that until the paper key leaves it out.
	recovered.Overrules(laptop.ID())
	machine, _ := laptop.Invite("machine")
	machine.ShowsChain(recovered)
	recovered.ExpectWaiting()
}

func TestWhatARemovedDevicePairsIsNotListed(t *testing.T) {
	t.Parallel()
	for _, fromBackup := range []bool{true, false} {
		_, d := replicatest.NewVault(t, 2)
		laptop, phone := d[0], d[1]
		if fromBackup {
			laptop.Removes(phone.ID())
			laptop = recoveredFromBackup(laptop)
		} else {
			laptop.Recovers()
			laptop.Removes(phone.ID())
		}
		machine, _ := phone.Invite("tablet")
		replicatest.Meet(phone, machine)
		machine.ShowsChain(laptop)
		if laptop.ExpectWaiting(); laptop.Peer(machine) != nil {
			t.Error("the thief's machine is a peer")
		}
	}
}

func TestADeviceThatTheBackupLacksCannotRemoveTheRecoveredOne(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 1)
	laptop := d[0]
	recovered := recoveredFromBackup(laptop)
	phone, _ := laptop.Invite("phone")
	replicatest.Meet(laptop, phone)
	// An admission by an unknown signer makes the dismissal pass for one that had no room for its chain.
	_, others := replicatest.NewVault(t, 2)
	acts := slices.Concat(phone.Roster().Chain(phone.Self()), others[0].Roster().Of(format.Admit))
	acts = append(acts, phone.ForgeRemoval(&format.Op{Cuts: []format.Cut{{Device: recovered.ID()}}}))
	phone.Send(recovered, phone.Enclose(&format.Letter{Purpose: format.Dismissal}, acts, nil))
	recovered.ExpectWaiting("phone")

	puppet, _ := phone.Invite("puppet")
	replicatest.Meet(phone, puppet)
	puppet.Send(recovered, puppet.Enclose(&format.Letter{Purpose: format.Dismissal}, acts, nil))
	if recovered.ExpectWaiting("phone"); !recovered.Self().Paired() {
		t.Error("the recovered device is removed")
	}
}

func TestADeviceStillWaitsAfterItsSponsorIsRemoved(t *testing.T) {
	t.Parallel()
	for _, remover := range []string{"the recovered device", "a peer"} {
		t.Run(remover, func(t *testing.T) {
			v, d := replicatest.NewVault(t, 2)
			laptop, nas := d[0], d[1]
			recovered := recoveredFromBackup(laptop)
			tablet, _ := laptop.Invite("tablet")
			replicatest.Meet(laptop, tablet)
			tablet.Put("bank")
			tablet.ShowsChain(recovered)
			if remover == "a peer" {
				nas.Removes(laptop.ID())
			} else {
				recovered.Removes(laptop.ID())
			}
			replicatest.Meet(recovered, nas)
			recovered.ExpectWaiting("tablet")

			refusing := recovered.Reopened()
			refusing.Removes(tablet.ID())
			refusing.ExpectWaiting()

			v.OK(recovered.Approve(tablet.ID()))
			recovered.Step()
			replicatest.Meet(recovered, tablet, nas)
			recovered.ExpectWaiting()
			recovered.Expect("bank")
			nas.Expect("bank")
		})
	}
}

func TestARemovedSponsorUnderANewNameDoesNotWait(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 1)
	laptop, old := d[0], d[0].ID()
	recovered := recoveredFromBackup(laptop)
	laptop.Keys = crypt.NewDevice(rand.Reader, "tablet")
	v.OK(laptop.Renew(laptop.Keys, crypt.Wrapped{}, false))
	laptop.Step()
	laptop.ShowsChain(recovered)
	recovered.ExpectWaiting("tablet")
	recovered.Removes(old)
	recovered.ExpectWaiting()
}

func TestThePaperKeyRemovesADeviceThatWaits(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 1)
	recovered := recoveredFromBackup(d[0])
	tablet, _ := d[0].Invite("tablet")
	replicatest.Meet(d[0], tablet)
	tablet.ShowsChain(recovered)
	if _, err := recovered.Overrule(crypt.NewDevice(rand.Reader, "wrong"), tablet.ID()); !errors.Is(err, erase.ErrPaperKey) {
		t.Fatalf("with another key: %v", err)
	}
	recovered.Step()
	recovered.ExpectWaiting("tablet")
	back, err := recovered.Overrule(v.Paper, tablet.ID())
	v.OK(err)
	recovered.Step()
	tablet.ShowsChain(recovered)
	if recovered.ExpectWaiting(); len(back) > 0 || recovered.Peer(tablet) != nil {
		t.Errorf("%d devices are back, and the tablet's peer is %v", len(back), recovered.Peer(tablet))
	}
}
