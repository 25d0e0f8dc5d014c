package replica_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/reports/findings"
)

func (d *device) renewKeys(v *vault) {
	d.keys = crypt.NewDevice(rand.Reader, "renewed")
	v.ok(d.Renew(d.keys, crypt.Wrapped{}, false))
	d.commit()
}

func TestOverrulingEarlierKeysSparesARecoveryAfterARenewal(t *testing.T) {
	t.Parallel()
	for _, copyRenews := range []bool{false, true} {
		v, d := newVault(t, 2)
		laptop, nas := d[0], d[1]
		old := laptop.ID()
		if copyRenews {
			copied := laptop.reopened()
			copied.renewKeys(v)
			meet(copied, nas)
		}
		v.wall += time.Minute.Milliseconds()
		laptop.Tick()
		laptop.renewKeys(v)
		laptop.recover()
		meet(laptop, nas)
		v.wall += time.Minute.Milliseconds()
		_, err := laptop.Overrule(v.paper, old)
		if v.ok(err); !laptop.Self().Paired() {
			t.Errorf("the laptop has removed itself (a copy renewed: %v)", copyRenews)
		}
	}
}

func TestAFolderHasNotShutOutWhatATrustedDevicePaired(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 3)
	founder, laptop, nas := d[0], d[1], d[2]
	v.ok(laptop.Remove(founder.ID()))
	laptop.commit()
	v.ok(nas.Remove(founder.ID()))
	nas.commit()
	nas.welcome("replacement")
	if dropped, _ := nas.Removals.Dropped(laptop.Removals.Verdicts()); len(dropped) != 0 {
		t.Errorf("the laptop is said to have removed %s", dropped[0].Name)
	}
}

func TestThePaperKeyBringsBackARecoveredDeviceWhoseEarlierKeysAThiefRemoved(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 3)
	laptop, thief, nas := d[0], d[1], d[2]
	old := laptop.ID()
	laptop.recover()
	v.ok(laptop.Remove(thief.ID()))
	laptop.commit()
	v.wall += time.Minute.Milliseconds()
	thief.Tick()
	thief.put("evil")
	v.ok(thief.Remove(old))
	thief.commit()
	meet(thief, nas)
	meet(laptop, nas)
	if !slices.ContainsFunc(nas.Findings.Newest(), func(f findings.Finding) bool { return f.Kind == findings.Contested }) {
		t.Error("the crossed removals raise no alarm")
	}
	nas.sendDismissal(laptop)
	if nas.overrulesKeeping(thief.ID(), laptop.ID()); nas.peer(laptop) == nil {
		t.Error("the laptop stays removed")
	}
	meet(nas, laptop)
	nas.expectNo("evil")
	laptop.expectQuiet()
}

// The thief's postdated renewal removes the old keys, and an earlier release repeated that when the owner removed him.
func TestARepeatedRemovalDoesNotReachARecovery(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 2)
	laptop, nas, thief := d[0], d[1], d[0].reopened()
	laptop.recover()
	v.wall += time.Minute.Milliseconds()
	v.at(time.Hour, func() { thief.renewKeys(v) })
	meet(thief, nas)
	postdated := nas.Roster().Of(format.Remove)[0]
	v.ok(nas.RemoveAsEarlier(thief.ID()))
	v.ok(nas.RemoveAsEarlier(postdated.Op.Cuts[0].Device, postdated.Hash))
	nas.commit()
	if meet(laptop, nas); !laptop.Self().Paired() || nas.peer(laptop) == nil {
		t.Error("the recovered laptop is not paired")
	}
}

func TestARetiredMachinesRemovalDoesNotBlameTheFolderThatWasCopiedFromIt(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 3)
	old, nas, thief, laptop := d[0], d[1], d[2], d[0].reopened()
	laptop.keys = crypt.NewDevice(rand.Reader, "moved")
	v.ok(laptop.Renew(laptop.keys, crypt.Wrapped{}, true))
	laptop.commit()
	meet(laptop, old, nas, thief)
	v.ok(nas.Remove(old.ID()))
	nas.commit()
	meet(nas, laptop, thief)
	v.ok(laptop.Remove(thief.ID()))
	v.ok(thief.Remove(laptop.ID()))
	thief.commit()
	meet(thief, nas)
	if dropped, blamed := nas.Removals.Dropped(laptop.Removals.Verdicts()); len(dropped) != 1 || blamed {
		t.Errorf("pairing the laptop again would let in %d devices; blamed: %v", len(dropped), blamed)
	}
}

// forgeRemoval signs a removal as a thief's own program would.
func (d *device) forgeRemoval(op *format.Op) *format.Revision {
	secret, header := crypt.NewSecret(rand.Reader), d.forge(format.Header{Kind: format.Remove, Parents: d.Graph().Frontier(), Op: op}).Header
	return format.NewRevision(d.Vault(), header, secret[:], d.keys.Author.Sign)
}

func (d *device) announcesRemovalBy(signer *device) bool {
	return slices.ContainsFunc(d.Findings.Newest(), func(f findings.Finding) bool {
		return f.Kind == findings.Membership && f.Detail == format.Remove.String() && f.Devices[0] == signer.ID()
	})
}

// The thief names a removal that he sends before or after, and strikes the NAS or the removed device that had paired it.
func TestARemovalThatPassesForARepeatIsAnnounced(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ repeatFirst, throughSponsor bool }{{false, false}, {true, false}, {false, true}} {
		v, d := newVault(t, 3)
		laptop, thief, retired := d[0], d[1], d[2]
		nas, _ := retired.welcome("nas")
		meet(laptop, thief, retired, nas)
		v.ok(laptop.Remove(retired.ID()))
		laptop.commit()
		meet(laptop, thief, nas)
		target := nas.ID()
		if c.throughSponsor {
			target = retired.ID()
		}
		harmless := thief.forgeRemoval(new(format.Op))
		acts := []*format.Revision{harmless, thief.forgeRemoval(&format.Op{Cuts: []format.Cut{{Device: target}}, Repeats: []format.Hash{harmless.Hash}})}
		if c.repeatFirst {
			slices.Reverse(acts)
		}
		for _, a := range acts {
			thief.send(laptop, thief.Enclose(new(format.Letter), []*format.Revision{a}, nil))
		}
		if laptop.peer(nas) == nil && !laptop.announcesRemovalBy(thief) {
			t.Errorf("%+v: the NAS is out, and the laptop says nothing of it", c)
		}
	}
}

func TestAnHonestRepeatIsNotAnnounced(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 4)
	laptop, thief, nas, tablet := d[0], d[1], d[2], d[3]
	v.at(time.Hour, func() { v.ok(thief.Remove(nas.ID())) })
	thief.commit()
	meet(thief, tablet)
	v.ok(tablet.RemoveAsEarlier(thief.ID()))
	v.ok(tablet.RemoveAsEarlier(nas.ID(), tablet.Roster().Get(nas.ID()).Removals[0].Hash))
	tablet.commit()
	meet(tablet, laptop)
	blamesTablet := func(f findings.Finding) bool {
		return slices.Equal(f.Devices, []format.DeviceID{tablet.ID(), nas.ID()})
	}
	if !laptop.Roster().Get(nas.ID()).RemovedBy(tablet.ID()) || slices.ContainsFunc(laptop.Findings.Newest(), blamesTablet) {
		t.Errorf("the laptop lacks the repeat, or announces it: %v", laptop.Findings.Newest())
	}
}
