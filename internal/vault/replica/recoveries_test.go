package replica_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func renewKeys(d *replicatest.Device, v *replicatest.Vault) {
	d.Keys = crypt.NewDevice(rand.Reader, "renewed")
	v.OK(d.Renew(d.Keys, crypt.Wrapped{}, false))
	d.Step()
}

func TestOverrulingEarlierKeysSparesARecoveryAfterARenewal(t *testing.T) {
	t.Parallel()
	for _, copyRenews := range []bool{false, true} {
		v, d := replicatest.NewVault(t, 2)
		laptop, nas := d[0], d[1]
		old := laptop.ID()
		if copyRenews {
			copied := laptop.Reopened()
			renewKeys(copied, v)
			replicatest.Meet(copied, nas)
		}
		v.Wall += time.Minute.Milliseconds()
		laptop.Tick()
		renewKeys(laptop, v)
		laptop.Recovers()
		replicatest.Meet(laptop, nas)
		v.Wall += time.Minute.Milliseconds()
		_, err := laptop.Overrule(v.Paper, old)
		if v.OK(err); !laptop.Self().Paired() {
			t.Errorf("the laptop has removed itself (a copy renewed: %v)", copyRenews)
		}
	}
}

func TestAFolderHasNotShutOutWhatATrustedDevicePaired(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 3)
	founder, laptop, nas := d[0], d[1], d[2]
	v.OK(laptop.Remove(founder.ID()))
	laptop.Step()
	v.OK(nas.Remove(founder.ID()))
	nas.Step()
	nas.Invite("replacement")
	if dropped, _ := nas.Removals.Dropped(laptop.Removals.Verdicts()); len(dropped) != 0 {
		t.Errorf("the laptop is said to have removed %s", dropped[0].Name)
	}
}

func TestThePaperKeyBringsBackARecoveredDeviceWhoseEarlierKeysAThiefRemoved(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 3)
	laptop, thief, nas := d[0], d[1], d[2]
	old := laptop.ID()
	laptop.Recovers()
	v.OK(laptop.Remove(thief.ID()))
	laptop.Step()
	v.Wall += time.Minute.Milliseconds()
	thief.Tick()
	thief.Put("evil")
	v.OK(thief.Remove(old))
	thief.Step()
	replicatest.Meet(thief, nas)
	replicatest.Meet(laptop, nas)
	if !slices.ContainsFunc(nas.Findings.Newest(), func(f findings.Finding) bool { return f.Kind == findings.Contested }) {
		t.Error("the crossed removals raise no alarm")
	}
	nas.SendDismissal(laptop)
	if nas.OverrulesKeeping(thief.ID(), laptop.ID()); nas.Peer(laptop) == nil {
		t.Error("the laptop stays removed")
	}
	replicatest.Meet(nas, laptop)
	nas.ExpectNo("evil")
	laptop.ExpectQuiet()
}

// The thief's postdated renewal removes the old keys, and an earlier release repeated that when the owner removed him.
func TestARepeatedRemovalDoesNotReachARecovery(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 2)
	laptop, nas, thief := d[0], d[1], d[0].Reopened()
	laptop.Recovers()
	v.Wall += time.Minute.Milliseconds()
	v.At(time.Hour, func() { renewKeys(thief, v) })
	replicatest.Meet(thief, nas)
	postdated := nas.Roster().Of(format.Remove)[0]
	v.OK(nas.RemoveAsEarlier(thief.ID()))
	v.OK(nas.RemoveAsEarlier(postdated.Op.Cuts[0].Device, postdated.Hash))
	nas.Step()
	if replicatest.Meet(laptop, nas); !laptop.Self().Paired() || nas.Peer(laptop) == nil {
		t.Error("the recovered laptop is not paired")
	}
}

func TestARetiredMachinesRemovalDoesNotBlameTheFolderThatWasCopiedFromIt(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 3)
	old, nas, thief, laptop := d[0], d[1], d[2], d[0].Reopened()
	laptop.Keys = crypt.NewDevice(rand.Reader, "moved")
	v.OK(laptop.Renew(laptop.Keys, crypt.Wrapped{}, true))
	laptop.Step()
	replicatest.Meet(laptop, old, nas, thief)
	v.OK(nas.Remove(old.ID()))
	nas.Step()
	replicatest.Meet(nas, laptop, thief)
	v.OK(laptop.Remove(thief.ID()))
	v.OK(thief.Remove(laptop.ID()))
	thief.Step()
	replicatest.Meet(thief, nas)
	if dropped, blamed := nas.Removals.Dropped(laptop.Removals.Verdicts()); len(dropped) != 1 || blamed {
		t.Errorf("pairing the laptop again would let in %d devices; blamed: %v", len(dropped), blamed)
	}
}

func announcesRemovalBy(d *replicatest.Device, signer *replicatest.Device) bool {
	return slices.ContainsFunc(d.Findings.Newest(), func(f findings.Finding) bool {
		return f.Kind == findings.Membership && f.Detail == format.Remove.String() && f.Devices[0] == signer.ID()
	})
}

// The thief names a removal that he sends before or after, and strikes the NAS or the removed device that had paired it.
func TestARemovalThatPassesForARepeatIsAnnounced(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ repeatFirst, throughSponsor bool }{{false, false}, {true, false}, {false, true}} {
		v, d := replicatest.NewVault(t, 3)
		laptop, thief, retired := d[0], d[1], d[2]
		nas, _ := retired.Invite("nas")
		replicatest.Meet(laptop, thief, retired, nas)
		v.OK(laptop.Remove(retired.ID()))
		laptop.Step()
		replicatest.Meet(laptop, thief, nas)
		target := nas.ID()
		if c.throughSponsor {
			target = retired.ID()
		}
		harmless := thief.ForgeRemoval(new(format.Op))
		acts := []*format.Revision{harmless, thief.ForgeRemoval(&format.Op{Cuts: []format.Cut{{Device: target}}, Repeats: []format.Hash{harmless.Hash}})}
		if c.repeatFirst {
			slices.Reverse(acts)
		}
		for _, a := range acts {
			thief.Send(laptop, thief.Enclose(new(format.Letter), []*format.Revision{a}, nil))
		}
		if laptop.Peer(nas) == nil && !announcesRemovalBy(laptop, thief) {
			t.Errorf("%+v: the NAS is out, and the laptop says nothing of it", c)
		}
	}
}

func TestAnHonestRepeatIsNotAnnounced(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 4)
	laptop, thief, nas, tablet := d[0], d[1], d[2], d[3]
	v.At(time.Hour, func() { v.OK(thief.Remove(nas.ID())) })
	thief.Step()
	replicatest.Meet(thief, tablet)
	v.OK(tablet.RemoveAsEarlier(thief.ID()))
	v.OK(tablet.RemoveAsEarlier(nas.ID(), tablet.Roster().Get(nas.ID()).Removals[0].Hash))
	tablet.Step()
	replicatest.Meet(tablet, laptop)
	blamesTablet := func(f findings.Finding) bool {
		return slices.Equal(f.Devices, []format.DeviceID{tablet.ID(), nas.ID()})
	}
	if !laptop.Roster().Get(nas.ID()).RemovedBy(tablet.ID()) || slices.ContainsFunc(laptop.Findings.Newest(), blamesTablet) {
		t.Errorf("the laptop lacks the repeat, or announces it: %v", laptop.Findings.Newest())
	}
}
