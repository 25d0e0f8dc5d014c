package replica_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/members/removal"
	"keystead.example/keystead/internal/vault/members/trust"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/reports/findings"
)

// showsRolls sends a letter with this device's rolls and admissions, whatever the two think of each other.
func (d *device) showsRolls(to *device) {
	d.send(to, d.Enclose(new(format.Letter), d.Roster().Chain(d.Self()), nil))
}

func (d *device) alarmsOfCrossedRolls() bool {
	return slices.ContainsFunc(d.Findings.Newest(), func(f findings.Finding) bool { return f.Detail == findings.CrossedRolls && !f.Resolved })
}

func TestOfTwoRecoveriesFromOneBackupNeitherStandsUntilAThird(t *testing.T) {
	t.Parallel()
	for _, keepOthers := range []bool{false, true} {
		v, d := newVault(t, 2)
		stolen, owners := d[0].recoveredAs("stolen", keepOthers), d[0].recoveredAs("owner's", keepOthers)
		owners.put("bank")
		stolen.put("evil")
		stolen.showsRolls(owners)
		if owners.Self().Paired() || owners.peer(stolen) != nil || !owners.alarmsOfCrossedRolls() {
			t.Fatalf("paired: the owner's %v, the stolen one %v", owners.Self().Paired(), owners.peer(stolen) != nil)
		}
		owners.keys = crypt.NewDevice(rand.Reader, "owner's")
		v.ok(owners.Recover(v.paper, owners.keys, crypt.Wrapped{}, true, d[1].ID()))
		owners.commit()
		meet(stolen, d[1])
		meet(owners, d[1])
		for _, on := range []*device{owners, d[1]} {
			on.expect("bank")
			if on.expectNo("evil"); len(on.Peers()) != 1 || !on.Self().Paired() || on.alarmsOfCrossedRolls() {
				t.Errorf("%s has %d peers, is out, or has an alarm", on.Self().Name, len(on.Peers()))
			}
		}
	}
}

func TestCrossedRollsWithOneListRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 3)
	d[0].overrules(d[2].ID())
	d[1].overrules(d[2].ID())
	meet(d[:2]...)
	tablet, _ := d[0].welcome("tablet")
	meet(d[0], d[1], tablet)
	if d[1].expectQuiet(); d[1].peer(tablet) == nil || len(tablet.Peers()) != 2 {
		t.Error("a device that was paired after both is no peer")
	}
}

func TestAnEarlierReleasesRecoveryThatARollHasNotSeenCrossesIt(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 3)
	laptop, phone, sold := d[0], d[1], d[2]
	old := phone.ID()
	phone.recoverAsEarlier()
	laptop.overrules(sold.ID())
	phone.showsChain(laptop)
	if laptop.peer(phone) != nil || laptop.Roster().Get(old).Paired() {
		t.Error("the phone is paired under its new keys or its old ones")
	}
}

func TestOnlyThePaperKeySignsARoll(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 2)
	laptop, thief := d[0], d[1]
	op := &format.Op{Target: new(thief.ID()), Roll: &format.Roll{Members: []format.DeviceID{thief.ID()}}}
	own := thief.forge(format.Header{Kind: format.Approve, Parents: thief.Graph().Frontier(), Op: op})
	forged := format.NewRevision(thief.Vault(), format.Header{Kind: format.Approve, Author: thief.Roster().Paper.ID, Seq: 1, Op: op}, nil, thief.keys.Author.Sign)
	for range 2 { // as a peer, and as a removed device
		thief.send(laptop, thief.Enclose(new(format.Letter), []*format.Revision{own, forged}, nil))
		if !laptop.Self().Paired() || laptop.Roster().Rolls() != nil {
			t.Fatal("a device has signed a roll")
		}
		_ = laptop.Remove(thief.ID())
	}
}

func TestARollConfirmsARemovalOnlyIfItLeavesTheTargetOut(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 5)
	laptop, nas, phone, tablet, sold := d[0], d[1], d[2], d[3], d[4]
	laptop.removes(phone.ID())
	if meet(laptop, nas, tablet); len(nas.Eraser.Unconfirmed()) != 1 {
		t.Fatal("the removal needs no confirming")
	}
	tablet.overrules(sold.ID())
	if meet(laptop, nas, tablet); len(nas.Eraser.Unconfirmed()) != 0 {
		t.Error("the roll does not confirm the removal")
	}
	laptop.removes(tablet.ID())
	if meet(laptop, nas); len(nas.Eraser.Unconfirmed()) != 1 {
		t.Error("the roll confirms the removal of a device on its list")
	}
}

func TestARollUndoesAThiefsCutOfADeviceThatWasRetiredLongAgo(t *testing.T) {
	t.Parallel()
	t.Run("as the first roll", func(t *testing.T) { testRetiredLongAgo(t, false) })
	t.Run("after another", func(t *testing.T) { testRetiredLongAgo(t, true) })
}

func testRetiredLongAgo(t *testing.T, hasRoll bool) {
	_, d := newVault(t, 4)
	nas, laptop, thief, retired := d[0], d[1], d[2], d[3]
	if hasRoll {
		nas.recover()
		meet(d...)
	}
	retired.put("old")
	laptop.put("earlier keys")
	first := laptop.ID()
	meet(d...)
	laptop.removes(retired.ID())
	laptop.renew()
	meet(laptop, thief, nas)
	laptop.removes(thief.ID())
	cuts := []format.Cut{{Device: retired.ID()}, {Device: first}, {Device: laptop.ID()}}
	thief.send(nas, thief.Enclose(new(format.Letter), []*format.Revision{thief.forgeRemoval(&format.Op{Cuts: cuts})}, nil))
	nas.expectNo("old")
	nas.sendDismissal(laptop)
	laptop.overrulesKeeping(thief.ID(), nas.ID())
	meet(laptop, nas)
	laptop.expect("old", "earlier keys")
	nas.expect("old", "earlier keys")
}

func TestADeviceThatWasLetBackInKeepsItsLaterEdits(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 4)
	laptop, phone, sold, other := d[0], d[1], d[2], d[3]
	laptop.removes(phone.ID())
	laptop.overrulesKeeping(sold.ID(), phone.ID(), other.ID())
	meet(laptop, phone)
	phone.put("later")
	meet(laptop, phone)
	laptop.overrules(phone.ID())
	laptop.expect("later")
	laptop.overrules(other.ID())
	laptop.expect("later")
}

func TestARollProvesItsCutsWithoutItsSigner(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 3)
	laptop, phone, nas := d[0], d[1], d[2]
	phone.put("synced")
	meet(d...)
	phone.put("unheard")
	phone.tell(nas)
	phone.put("last")
	meet(phone, laptop)
	laptop.overrules(phone.ID())
	laptop.showsRolls(nas)
	if nas.expect("synced", "unheard"); nas.peer(phone) != nil {
		t.Error("the NAS has not taken the roll")
	}
}

func TestAListIsRefusedBeforeAnythingIsSigned(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 3)
	laptop, phone, nas := d[0], d[1], d[2]
	laptop.removes(phone.ID())
	namesake, _ := laptop.welcome(phone.Self().Name)
	acts := len(laptop.Roster().Acts)
	for _, c := range []struct {
		keep []format.DeviceID
		want error
	}{
		{[]format.DeviceID{{1}}, replica.ErrNotFound},
		{[]format.DeviceID{laptop.Roster().Paper.ID}, replica.ErrNotFound},
		{[]format.DeviceID{phone.ID(), namesake.ID()}, removal.ErrNameTaken},
	} {
		if _, err := laptop.Overrule(v.paper, nas.ID(), c.keep...); !errors.Is(err, c.want) {
			t.Errorf("got %v, want %v", err, c.want)
		}
		if err := laptop.Recover(v.paper, crypt.NewDevice(rand.Reader, "new"), crypt.Wrapped{}, true, c.keep...); !errors.Is(err, c.want) {
			t.Errorf("got %v, want %v", err, c.want)
		}
	}
	if laptop.commit(); len(laptop.Roster().Acts) != acts {
		t.Error("something was signed")
	}
}

func TestANewcomerJoinsAVaultWithRollsByAShortWelcome(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 2)
	laptop, nas := d[0], d[1]
	for round := range 3 {
		for range 12 {
			laptop.renew()
		}
		if meet(laptop, nas); round < 2 {
			laptop.put(fmt.Sprint(round))
			laptop.recover()
		}
	}
	phone, _ := laptop.welcome("phone")
	meet(laptop, phone, nas)
	if phone.expect("0", "1"); phone.Joining() || len(phone.Peers()) != 2 || nas.peer(phone) == nil {
		t.Errorf("the phone is joining, or has %d peers", len(phone.Peers()))
	}
}

// The roll has a cut for each device that the vault has had, and is then too large to ride along in a letter.
func TestTheRollOfAVaultWithManyPastDevicesArrives(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 3)
	laptop, nas, thief := d[0], d[1], d[2]
	for i := range 450 {
		if laptop.renew(); i%10 == 0 {
			meet(laptop, nas)
		}
	}
	meet(laptop, nas)
	for range 2 {
		laptop.recover()
		laptop.showsChain(nas)
		if meet(laptop, nas); nas.peer(laptop) == nil {
			t.Fatalf("the recovered laptop is no peer; its roll has %d bytes", trust.ActSize(laptop.Roster().Rolls()[0]))
		}
	}
	laptop.overrules(thief.ID())
	inHead := slices.ContainsFunc(laptop.Offers.HeadActs(nil, false), laptop.Roster().IsRoll)
	if meet(laptop, nas); nas.Roster().RollsDigest() != laptop.Roster().RollsDigest() {
		t.Error("the NAS lacks the last roll")
	}
	knownbug.Shows(t, "H4-a-large-roll-does-not-bring-its-signer-back-by-mailbox", wrongIf(!inHead, "a slot's head lacks the roll"))
}
