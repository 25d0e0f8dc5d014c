package removal_test

import (
	"crypto/rand"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// The first list is a paired device's, and is superseded only by one for which the cut has no room.
func TestARenewalKeepsTheLatestOfManyServerLists(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 2)
	latest := d[1].Relist(replicatest.ManyActs)
	if d[1].TakeNewKeys(); d[1].Editions.Servers().Serial != latest {
		t.Errorf("the vault is back on list %d of %d", d[1].Editions.Servers().Serial, latest)
	}
}

func TestRemovingADeviceWithThePaperKeyKeepsItsEarlierRemovals(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, before := range []int{0, replicatest.ManyActs} {
		v, d := replicatest.NewVault(t, 3)
		laptop, nas, phone := d[0], d[1], d[2]
		laptop.Relist(before)
		replicatest.Meet(d...)
		v.OK(laptop.Remove(phone.ID()))
		laptop.Relist(replicatest.ManyActs - before)
		if replicatest.Meet(laptop, nas); nas.Reporter.Status().Head != laptop.Reporter.Status().Head || nas.Peer(phone) != nil {
			t.Fatal("the NAS has not heard of the removal")
		}
		_, err := nas.Overrule(v.Paper, laptop.ID())
		v.OK(err)
		if nas.Step(); nas.Peer(phone) != nil {
			t.Errorf("the phone, removed after %d lists, is paired again", before)
		}
	}
}

func TestThePaperKeyBringsBackTheVictimOfAPostdatedRemoval(t *testing.T) {
	t.Parallel()
	for _, paperFirst := range []bool{true, false} {
		v, d := replicatest.NewVault(t, 4)
		laptop, thief, nas, tablet := d[0], d[1], d[2], d[3]
		overrule := func(on *replicatest.Device) {
			_, err := on.Overrule(v.Paper, thief.ID(), laptop.ID(), nas.ID(), tablet.ID())
			v.OK(err)
		}
		v.OK(laptop.Remove(thief.ID()))
		laptop.Step()
		v.Wall += time.Hour.Milliseconds()
		v.OK(thief.Remove(nas.ID()))
		thief.Step()
		v.Wall -= time.Hour.Milliseconds()
		if replicatest.Meet(thief, tablet); paperFirst {
			overrule(tablet)
		} else {
			v.OK(tablet.Remove(thief.ID()))
		}
		tablet.Step()
		replicatest.Meet(tablet, laptop)
		if overrule(laptop); !laptop.Roster().Get(nas.ID()).Paired() {
			t.Errorf("the thief's victim stays removed; the paper key came first: %v", paperFirst)
		}
	}
}

func TestARemovalReachesARecoveryWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	for _, remove := range []func(*replicatest.Device, format.DeviceID){(*replicatest.Device).Removes, (*replicatest.Device).Overrules} {
		for _, ahead := range []time.Duration{-time.Hour, 0, time.Hour} {
			v, d := replicatest.NewVault(t, 3)
			laptop, phone, nas := d[0], d[1], d[2]
			old := phone.ID()
			v.At(ahead, phone.Recovers)
			replicatest.Meet(phone, nas)
			v.Wall += time.Minute.Milliseconds()
			remove(laptop, old)
			if replicatest.Meet(laptop, nas); laptop.Peer(phone) != nil || nas.Peer(phone) != nil {
				t.Errorf("a phone that was %v ahead stays paired", ahead)
			}
		}
	}
}

// Release 0.4.0 would take a repeat for a removal that the paper key cannot undo.
func TestARemovalWithATrueDateIsNotRepeated(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 4)
	thief, nas, tablet := d[1], d[2], d[3]
	v.OK(thief.Remove(nas.ID()))
	thief.Step()
	replicatest.Meet(thief, tablet)
	v.OK(tablet.Remove(thief.ID()))
	if removals := tablet.Roster().Get(nas.ID()).Removals; len(removals) != 1 {
		t.Errorf("the NAS has %d removals", len(removals))
	}
}

func TestAClockThatWasOnceFastPutsNoThiefsEditInTime(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 3)
	laptop, thief, nas := d[0], d[1], d[2]
	v.At(2*time.Hour, func() { nas.Put("note"); nas.Tell(laptop) })
	v.OK(laptop.Remove(thief.ID()))
	laptop.Step()
	laptop.Restate()
	letter := &format.Letter{Statement: laptop.Statement().Raw}
	v.Wall += time.Hour.Milliseconds()
	nas.Tick()
	thief.Put("evil")
	replicatest.Meet(thief, nas)
	nas.Expect("evil")
	v.Wall += 2 * time.Hour.Milliseconds()
	nas.Tick()
	laptop.Send(nas, laptop.Enclose(new(format.Letter), laptop.Roster().Of(format.Remove), nil))
	laptop.Send(nas, letter)
	replicatest.Meet(laptop, nas)
	nas.ExpectNo("evil")
}

func TestThePaperKeysRemovalDoesNotInheritAFastClock(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 3)
	laptop, thief, nas := d[0], d[1], d[2]
	v.At(365*24*time.Hour, laptop.Recovers)
	laptop.Tick()
	replicatest.Meet(d...)
	_, err := laptop.Overrule(v.Paper, thief.ID())
	v.OK(err)
	laptop.Step()
	v.Wall += time.Minute.Milliseconds()
	nas.Tick()
	thief.Put("evil")
	replicatest.Meet(thief, nas)
	nas.Expect("evil")
	replicatest.Meet(laptop, nas)
	nas.ExpectNo("evil")
}

func TestThePaperKeyOnASecondRemoverBringsBackTheVictim(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 4)
	laptop, thief, nas, tablet := d[0], d[1], d[2], d[3]
	v.OK(laptop.Remove(thief.ID()))
	laptop.Step()
	v.OK(thief.Remove(nas.ID()))
	thief.Step()
	replicatest.Meet(thief, tablet)
	v.OK(tablet.Remove(thief.ID()))
	tablet.Step()
	replicatest.Meet(tablet, laptop)
	_, err := tablet.Overrule(v.Paper, thief.ID(), laptop.ID(), nas.ID())
	if v.OK(err); !tablet.Roster().Get(nas.ID()).Paired() {
		t.Error("the thief's victim stays removed")
	}
}

func TestARepeatedRemovalOfAFolderDoesNotBlameIt(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 3)
	laptop, thief, nas := d[0], d[1], d[2]
	v.OK(laptop.Remove(thief.ID()))
	laptop.Step()
	thief.Invite("intruder")
	v.At(time.Hour, func() { v.OK(thief.Remove(laptop.ID())) })
	thief.Step()
	replicatest.Meet(thief, nas)
	v.OK(nas.Remove(thief.ID()))
	if dropped, blamed := nas.Removals.Dropped(laptop.Removals.Verdicts()); len(dropped) != 1 || blamed {
		t.Errorf("pairing the laptop again would let in %d devices; blamed: %v", len(dropped), blamed)
	}
}

func TestAFolderKeepsItsVerdictOnTheMachineThatItWasCopiedFrom(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 2)
	old, nas, moved := d[0], d[1], d[0].Reopened()
	moved.Keys = crypt.NewDevice(rand.Reader, "moved")
	v.OK(moved.Renew(moved.Keys, crypt.Wrapped{}, true))
	moved.Step()
	replicatest.Meet(moved, old, nas)
	v.OK(moved.Remove(old.ID()))
	v.OK(old.Remove(moved.ID()))
	old.Step()
	replicatest.Meet(old, nas)
	if dropped, blamed := nas.Removals.Dropped(moved.Removals.Verdicts()); len(dropped) != 1 || blamed {
		t.Errorf("pairing the folder again would let in %d devices; blamed: %v", len(dropped), blamed)
	}
}

// A cut has room for about 4,000 acts. This one lists none.
func TestARemovalStandsThoughNoCutOfItsSignerListsIt(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 4)
	laptop, nas, phone, tablet := d[0], d[1], d[2], d[3]
	laptop.Removes(phone.ID())
	replicatest.Meet(laptop, nas, tablet)
	full := tablet.ForgeRemoval(&format.Op{Exact: true, Cuts: []format.Cut{{Device: laptop.ID(), Tips: tablet.Graph().Tips(laptop.ID())}}})
	if tablet.Send(nas, tablet.Enclose(new(format.Letter), []*format.Revision{full}, nil)); nas.Peer(laptop) != nil {
		t.Fatal("the laptop is not removed")
	}
	if nas.Overrules(laptop.ID()); nas.Peer(phone) != nil {
		t.Error("the phone is paired again")
	}
}
