package removal_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/removal"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/internal/vault/trust"
)

// showsRolls sends a letter with this device's rolls and admissions, whatever the two think of each other.
func showsRolls(d *replicatest.Device, to *replicatest.Device) {
	d.Send(to, d.Enclose(new(format.Letter), d.Roster().Chain(d.Self()), nil))
}

func TestOfTwoRecoveriesFromOneBackupNeitherStandsUntilAThird(t *testing.T) {
	t.Parallel()
	for _, keepOthers := range []bool{false, true} {
		v, d := replicatest.NewVault(t, 2)
		stolen, owners := d[0].RecoveredAs("stolen", keepOthers), d[0].RecoveredAs("owner's", keepOthers)
		owners.Put("bank")
		stolen.Put("evil")
		showsRolls(stolen, owners)
		if owners.Self().Paired() || owners.Peer(stolen) != nil || !owners.AlarmsOfCrossedRolls() {
			t.Fatalf("paired: the owner's %v, the stolen one %v", owners.Self().Paired(), owners.Peer(stolen) != nil)
		}
		owners.Keys = crypt.NewDevice(rand.Reader, "owner's")
		v.OK(owners.Recover(v.Paper, owners.Keys, crypt.Wrapped{}, true, d[1].ID()))
		owners.Step()
		replicatest.Meet(stolen, d[1])
		replicatest.Meet(owners, d[1])
		for _, on := range []*replicatest.Device{owners, d[1]} {
			on.Expect("bank")
			if on.ExpectNo("evil"); len(on.Peers.All()) != 1 || !on.Self().Paired() || on.AlarmsOfCrossedRolls() {
				t.Errorf("%s has %d peers, is out, or has an alarm", on.Self().Name, len(on.Peers.All()))
			}
		}
	}
}

func TestCrossedRollsWithOneListRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 3)
	d[0].Overrules(d[2].ID())
	d[1].Overrules(d[2].ID())
	replicatest.Meet(d[:2]...)
	tablet, _ := d[0].Invite("tablet")
	replicatest.Meet(d[0], d[1], tablet)
	if d[1].ExpectQuiet(); d[1].Peer(tablet) == nil || len(tablet.Peers.All()) != 2 {
		t.Error("a device that was paired after both is no peer")
	}
}

func TestOnlyThePaperKeySignsARoll(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 2)
	laptop, thief := d[0], d[1]
	op := &format.Op{Target: new(thief.ID()), Roll: &format.Roll{Members: []format.DeviceID{thief.ID()}}}
	own := thief.Forge(format.Header{Kind: format.Approve, Parents: thief.Graph().Frontier(), Op: op})
	forged := format.NewRevision(thief.Vault(), format.Header{Kind: format.Approve, Author: thief.Roster().Paper.ID, Seq: 1, Op: op}, nil, thief.Keys.Author.Sign)
	for range 2 { // as a peer, and as a removed device
		thief.Send(laptop, thief.Enclose(new(format.Letter), []*format.Revision{own, forged}, nil))
		if !laptop.Self().Paired() || laptop.Roster().Rolls() != nil {
			t.Fatal("a device has signed a roll")
		}
		_ = laptop.Remove(thief.ID())
	}
}

func TestARollConfirmsARemovalOnlyIfItLeavesTheTargetOut(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 5)
	laptop, nas, phone, tablet, sold := d[0], d[1], d[2], d[3], d[4]
	laptop.Removes(phone.ID())
	if replicatest.Meet(laptop, nas, tablet); len(nas.Eraser.Unconfirmed()) != 1 {
		t.Fatal("the removal needs no confirming")
	}
	tablet.Overrules(sold.ID())
	if replicatest.Meet(laptop, nas, tablet); len(nas.Eraser.Unconfirmed()) != 0 {
		t.Error("the roll does not confirm the removal")
	}
	laptop.Removes(tablet.ID())
	if replicatest.Meet(laptop, nas); len(nas.Eraser.Unconfirmed()) != 1 {
		t.Error("the roll confirms the removal of a device on its list")
	}
}

func TestARollUndoesAThiefsCutOfADeviceThatWasRetiredLongAgo(t *testing.T) {
	t.Parallel()
	t.Run("as the first roll", func(t *testing.T) { testRetiredLongAgo(t, false) })
	t.Run("after another", func(t *testing.T) { testRetiredLongAgo(t, true) })
}

func testRetiredLongAgo(t *testing.T, hasRoll bool) {
	_, d := replicatest.NewVault(t, 4)
	nas, laptop, thief, retired := d[0], d[1], d[2], d[3]
	if hasRoll {
		nas.Recovers()
		replicatest.Meet(d...)
	}
	retired.Put("old")
	laptop.Put("earlier keys")
	first := laptop.ID()
	replicatest.Meet(d...)
	laptop.Removes(retired.ID())
	laptop.TakeNewKeys()
	replicatest.Meet(laptop, thief, nas)
	laptop.Removes(thief.ID())
	cuts := []format.Cut{{Device: retired.ID()}, {Device: first}, {Device: laptop.ID()}}
	thief.Send(nas, thief.Enclose(new(format.Letter), []*format.Revision{thief.ForgeRemoval(&format.Op{Cuts: cuts})}, nil))
	nas.ExpectNo("old")
	nas.SendDismissal(laptop)
	laptop.OverrulesKeeping(thief.ID(), nas.ID())
	replicatest.Meet(laptop, nas)
	laptop.Expect("old", "earlier keys")
	nas.Expect("old", "earlier keys")
}

func TestADeviceThatWasLetBackInKeepsItsLaterEdits(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 4)
	laptop, phone, sold, other := d[0], d[1], d[2], d[3]
	laptop.Removes(phone.ID())
	laptop.OverrulesKeeping(sold.ID(), phone.ID(), other.ID())
	replicatest.Meet(laptop, phone)
	phone.Put("later")
	replicatest.Meet(laptop, phone)
	laptop.Overrules(phone.ID())
	laptop.Expect("later")
	laptop.Overrules(other.ID())
	laptop.Expect("later")
}

func TestARollProvesItsCutsWithoutItsSigner(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 3)
	laptop, phone, nas := d[0], d[1], d[2]
	phone.Put("synced")
	replicatest.Meet(d...)
	phone.Put("unheard")
	phone.Tell(nas)
	phone.Put("last")
	replicatest.Meet(phone, laptop)
	laptop.Overrules(phone.ID())
	showsRolls(laptop, nas)
	if nas.Expect("synced", "unheard"); nas.Peer(phone) != nil {
		t.Error("the NAS has not taken the roll")
	}
}

func TestAListIsRefusedBeforeAnythingIsSigned(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 3)
	laptop, phone, nas := d[0], d[1], d[2]
	laptop.Removes(phone.ID())
	namesake, _ := laptop.Invite(phone.Self().Name)
	acts := len(laptop.Roster().Acts)
	for _, c := range []struct {
		keep []format.DeviceID
		want error
	}{
		{[]format.DeviceID{{1}}, replica.ErrNotFound},
		{[]format.DeviceID{laptop.Roster().Paper.ID}, replica.ErrNotFound},
		{[]format.DeviceID{phone.ID(), namesake.ID()}, removal.ErrNameTaken},
	} {
		if _, err := laptop.Overrule(v.Paper, nas.ID(), c.keep...); !errors.Is(err, c.want) {
			t.Errorf("got %v, want %v", err, c.want)
		}
		if err := laptop.Recover(v.Paper, crypt.NewDevice(rand.Reader, "new"), crypt.Wrapped{}, true, c.keep...); !errors.Is(err, c.want) {
			t.Errorf("got %v, want %v", err, c.want)
		}
	}
	if laptop.Step(); len(laptop.Roster().Acts) != acts {
		t.Error("something was signed")
	}
}

func TestANewcomerJoinsAVaultWithRollsByAShortWelcome(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 2)
	laptop, nas := d[0], d[1]
	for round := range 3 {
		for range 12 {
			laptop.TakeNewKeys()
		}
		if replicatest.Meet(laptop, nas); round < 2 {
			laptop.Put(fmt.Sprint(round))
			laptop.Recovers()
		}
	}
	phone, _ := laptop.Invite("phone")
	replicatest.Meet(laptop, phone, nas)
	if phone.Expect("0", "1"); phone.Joining() || len(phone.Peers.All()) != 2 || nas.Peer(phone) == nil {
		t.Errorf("the phone is joining, or has %d peers", len(phone.Peers.All()))
	}
}

// The roll has a cut for each device that the vault has had, and is then too large to ride along in a letter.
func TestTheRollOfAVaultWithManyPastDevicesArrives(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	_, d := replicatest.NewVault(t, 3)
	laptop, nas, thief := d[0], d[1], d[2]
	for i := range 450 {
		if laptop.TakeNewKeys(); i%10 == 0 {
			replicatest.Meet(laptop, nas)
		}
	}
	replicatest.Meet(laptop, nas)
	for range 2 {
		laptop.Recovers()
		laptop.ShowsChain(nas)
		if replicatest.Meet(laptop, nas); nas.Peer(laptop) == nil {
			t.Fatalf("the recovered laptop is no peer; its roll has %d bytes", trust.ActSize(laptop.Roster().Rolls()[0]))
		}
	}
	laptop.Overrules(thief.ID())
	if replicatest.Meet(laptop, nas); nas.Roster().RollsDigest() != laptop.Roster().RollsDigest() {
		t.Error("the NAS lacks the last roll")
	}
}
