package replica_test

import (
	"crypto/rand"
	"errors"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/erase"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// The thief's device is removed, but reaches a tablet that has not heard. Through it, it has its remover removed.
func TestPaperKeyVoidsARemovedDevicesLaterRemovals(t *testing.T) {
	for _, on := range []string{"a bystander", "the victim"} {
		for _, by := range []string{"itself", "a puppet"} {
			t.Run("on "+on+", by "+by, func(t *testing.T) { testOverrule(t, on == "the victim", by == "a puppet") })
		}
	}
}

func testOverrule(t *testing.T, onVictim, byPuppet bool) {
	v, d := replicatest.NewVault(t, 5)
	victim, thief, bystander, tablet, sold := d[0], d[1], d[2], d[3], d[4]
	v.OK(thief.Remove(sold.ID()))
	replicatest.Meet(d[:4]...)
	v.OK(victim.Remove(thief.ID()))
	replicatest.Meet(victim, bystander)
	striker := thief
	if byPuppet {
		striker, _ = thief.Invite("puppet")
		replicatest.Meet(thief, striker, tablet)
	}
	thief.Put("late")
	v.OK(striker.Remove(victim.ID()))
	replicatest.Meet(thief, striker, tablet)
	replicatest.Meet(tablet, bystander)
	bystander.SendDismissal(victim)
	if victim.Self().Paired() || bystander.Peer(victim) != nil {
		t.Fatal("the capture was meant to spread")
	}

	owner := bystander
	if onVictim {
		owner = victim
	}
	if _, err := owner.Overrule(crypt.PaperDevice(crypt.NewSecret(rand.Reader)), thief.ID()); !errors.Is(err, erase.ErrPaperKey) {
		t.Fatalf("with another paper key: %v", err)
	}
	if !onVictim {
		unnamed := owner.Reopened()
		if unnamed.Overrules(thief.ID()); unnamed.Peer(victim) != nil {
			t.Error("the victim is back, and the owner did not name it")
		}
	}
	back, err := owner.Overrule(v.Paper, thief.ID(), victim.ID(), bystander.ID(), tablet.ID())
	if v.OK(err); len(back) != 1 || back[0].ID != victim.ID() {
		t.Fatalf("paired again: %v", back)
	}
	owner.Step()
	replicatest.Meet(victim, bystander, tablet)
	victim.Put("after")
	replicatest.Meet(victim, bystander, tablet)
	for _, d := range []*replicatest.Device{victim, bystander, tablet} {
		if d.Expect("after"); len(d.Peers.All()) != 2 || d.Findings.Raised(findings.Unpaired, d.ID()) {
			t.Errorf("%s has %d peers, or counts as removed", d.Self().Name, len(d.Peers.All()))
		}
	}
}

func TestCrossedRemovalsEndAtAnAddressThatNeitherTargetKnows(t *testing.T) {
	v, d := replicatest.NewVault(t, 4)
	v.OK(d[0].Remove(d[2].ID()))
	v.OK(d[1].Remove(d[3].ID()))
	replicatest.Meet(d[0], d[3])
	replicatest.Meet(d[1], d[2])
	replicatest.Meet(d[:2]...)
	address, _ := d[0].Places.Rendezvous()
	acts := len(d[0].Roster().Acts)
	for i, other := range d[1:] {
		if theirs, _ := other.Places.Rendezvous(); (theirs == address) != (i == 0) {
			t.Errorf("%s has the vault's address: %v", other.Self().Name, theirs == address)
		}
	}
	if replicatest.Meet(d[:2]...); len(d[0].Roster().Acts) != acts {
		t.Error("the vault goes on moving")
	}
}

// twoThieves has the laptop remove two stolen devices. The first then removes a victim, and the second the laptop.
// The phone hears both of them before the laptop.
func twoThieves(t *testing.T, victimIsPhone bool) (phone, laptop, victim *replicatest.Device, stolen []*replicatest.Device) {
	v, d := replicatest.NewVault(t, 5)
	phone, laptop, first, second, victim := d[0], d[1], d[2], d[3], d[4]
	if victimIsPhone {
		victim = phone
	}
	v.OK(laptop.Remove(first.ID()))
	v.OK(laptop.Remove(second.ID()))
	v.OK(second.Remove(laptop.ID()))
	v.OK(first.Remove(victim.ID()))
	for _, from := range []*replicatest.Device{second, laptop, first} {
		from.Step()
		from.Send(phone, from.Enclose(new(format.Letter), from.Roster().Of(format.Remove), nil))
	}
	if phone.Roster().Get(victim.ID()).Paired() || phone.Roster().Get(laptop.ID()).Paired() {
		t.Fatal("the thief was meant to win on the phone")
	}
	return phone, laptop, victim, []*replicatest.Device{first, second}
}

func TestOneRollUndoesWhatTwoThievesHaveDone(t *testing.T) {
	t.Parallel()
	for named := range 2 {
		for _, victimIsPhone := range []bool{true, false} {
			phone, laptop, victim, stolen := twoThieves(t, victimIsPhone)
			phone.OverrulesKeeping(stolen[named].ID(), laptop.ID(), victim.ID())
			if !phone.Roster().Get(victim.ID()).Paired() || phone.Peer(laptop) == nil || phone.Peer(stolen[0]) != nil || phone.Peer(stolen[1]) != nil {
				t.Errorf("naming thief %d, the phone has %d peers", named, len(phone.Peers.All()))
			}
		}
	}
}

func TestTheOwnerNamesAVictimWhoseFirstRemoverTheStolenDevicePaired(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 4)
	thief, phone, nas, tablet := d[0], d[1], d[2], d[3]
	v.OK(phone.Remove(thief.ID()))
	phone.Step()
	v.OK(thief.Remove(nas.ID()))
	thief.Step()
	replicatest.Meet(thief, tablet)
	v.OK(tablet.Remove(thief.ID()))
	tablet.Step()
	replicatest.Meet(tablet, phone)
	if tablet.OverrulesKeeping(thief.ID(), phone.ID(), nas.ID()); tablet.Peer(nas) == nil {
		t.Error("the thief's victim stays removed")
	}
}

func TestOverrulingNewKeysUndoesWhatTheEarlierOnesSigned(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 3)
	phone, nas, thief := d[0], d[1], d[2]
	phone.Removes(thief.ID())
	thief.Removes(phone.ID())
	thief.TakeNewKeys()
	replicatest.Meet(thief, nas)
	nas.OverrulesKeeping(thief.ID(), phone.ID())
	if replicatest.Meet(nas, phone); nas.Peer(phone) == nil || len(phone.Peers.All()) != 1 {
		t.Error("the thief's victim stays removed")
	}
}

func TestOverrulingADeviceThatRelease040CutKeepsItsEarlierRemovals(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 3)
	laptop, nas, phone := d[0], d[1], d[2]
	laptop.Relist(replicatest.ManyActs)
	replicatest.Meet(d...)
	laptop.Removes(phone.ID())
	if replicatest.Meet(laptop, nas); nas.Peer(phone) != nil {
		t.Fatal("the NAS has not heard of the removal")
	}
	v.OK(nas.RemoveListingTheOldestActs(laptop.ID()))
	if nas.Overrules(laptop.ID()); nas.Peer(phone) != nil {
		t.Error("the stolen phone is paired again")
	}
}

func TestAnEarlierReleasesOverrulingStandsUntilARollAndAfterIt(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 4)
	laptop, thief, nas, tablet := d[0], d[1], d[2], d[3]
	laptop.Removes(thief.ID())
	thief.Put("evil")
	thief.Removes(nas.ID())
	replicatest.Meet(thief, tablet)
	v.OK(laptop.OverruleAsEarlier(v.Paper, thief.ID()))
	for range 2 {
		replicatest.Meet(laptop, tablet, nas)
		if tablet.ExpectNo("evil"); len(tablet.Peers.All()) != 2 || tablet.Peer(nas) == nil {
			t.Errorf("the tablet has %d peers", len(tablet.Peers.All()))
		}
		laptop.Recovers()
	}
}
