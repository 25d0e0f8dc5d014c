package replica_test

import (
	"crypto/rand"
	"errors"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/compaction/past"
	"keystead.example/keystead/internal/vault/reports/findings"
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
	v, d := newVault(t, 5)
	victim, thief, bystander, tablet, sold := d[0], d[1], d[2], d[3], d[4]
	v.ok(thief.Remove(sold.ID()))
	meet(d[:4]...)
	v.ok(victim.Remove(thief.ID()))
	meet(victim, bystander)
	striker := thief
	if byPuppet {
		striker, _ = thief.welcome("puppet")
		meet(thief, striker, tablet)
	}
	thief.put("late")
	v.ok(striker.Remove(victim.ID()))
	meet(thief, striker, tablet)
	meet(tablet, bystander)
	bystander.sendDismissal(victim)
	if victim.Self().Paired() || bystander.peer(victim) != nil {
		t.Fatal("the capture was meant to spread")
	}

	owner := bystander
	if onVictim {
		owner = victim
	}
	if _, err := owner.Overrule(crypt.PaperDevice(crypt.NewSecret(rand.Reader)), thief.ID()); !errors.Is(err, past.ErrPaperKey) {
		t.Fatalf("with another paper key: %v", err)
	}
	if !onVictim {
		unnamed := owner.reopened()
		if unnamed.overrules(thief.ID()); unnamed.peer(victim) != nil {
			t.Error("the victim is back, and the owner did not name it")
		}
	}
	back, err := owner.Overrule(v.paper, thief.ID(), victim.ID(), bystander.ID(), tablet.ID())
	if v.ok(err); len(back) != 1 || back[0].ID != victim.ID() {
		t.Fatalf("paired again: %v", back)
	}
	owner.commit()
	meet(victim, bystander, tablet)
	victim.put("after")
	meet(victim, bystander, tablet)
	for _, d := range []*device{victim, bystander, tablet} {
		if d.expect("after"); len(d.Peers()) != 2 || d.Findings.Raised(findings.Unpaired, d.ID()) {
			t.Errorf("%s has %d peers, or counts as removed", d.Self().Name, len(d.Peers()))
		}
	}
}

func (d *device) sendDismissal(to *device) {
	m, err := to.Open(d.Letters.Dismissal(to.keys.Identity.LinkDH, d.Roster().Get(to.ID()).Removals))
	if d.vault.ok(err); to.Vet(m, true) {
		to.Take(m)
	}
	to.commit()
}

func TestCrossedRemovalsEndAtAnAddressThatNeitherTargetKnows(t *testing.T) {
	v, d := newVault(t, 4)
	v.ok(d[0].Remove(d[2].ID()))
	v.ok(d[1].Remove(d[3].ID()))
	meet(d[0], d[3])
	meet(d[1], d[2])
	meet(d[:2]...)
	address, _ := d[0].Places.Rendezvous()
	acts := len(d[0].Roster().Acts)
	for i, other := range d[1:] {
		if theirs, _ := other.Places.Rendezvous(); (theirs == address) != (i == 0) {
			t.Errorf("%s has the vault's address: %v", other.Self().Name, theirs == address)
		}
	}
	if meet(d[:2]...); len(d[0].Roster().Acts) != acts {
		t.Error("the vault goes on moving")
	}
}

// twoThieves has the laptop remove two stolen devices. The first then removes a victim, and the second the laptop.
// The phone hears both of them before the laptop.
func twoThieves(t *testing.T, victimIsPhone bool) (phone, laptop, victim *device, stolen []*device) {
	v, d := newVault(t, 5)
	phone, laptop, first, second, victim := d[0], d[1], d[2], d[3], d[4]
	if victimIsPhone {
		victim = phone
	}
	v.ok(laptop.Remove(first.ID()))
	v.ok(laptop.Remove(second.ID()))
	v.ok(second.Remove(laptop.ID()))
	v.ok(first.Remove(victim.ID()))
	for _, from := range []*device{second, laptop, first} {
		from.commit()
		from.send(phone, from.Enclose(new(format.Letter), from.Roster().Of(format.Remove), nil))
	}
	if phone.Roster().Get(victim.ID()).Paired() || phone.Roster().Get(laptop.ID()).Paired() {
		t.Fatal("the thief was meant to win on the phone")
	}
	return phone, laptop, victim, []*device{first, second}
}

func TestOneRollUndoesWhatTwoThievesHaveDone(t *testing.T) {
	t.Parallel()
	for named := range 2 {
		for _, victimIsPhone := range []bool{true, false} {
			phone, laptop, victim, stolen := twoThieves(t, victimIsPhone)
			phone.overrulesKeeping(stolen[named].ID(), laptop.ID(), victim.ID())
			if !phone.Roster().Get(victim.ID()).Paired() || phone.peer(laptop) == nil || phone.peer(stolen[0]) != nil || phone.peer(stolen[1]) != nil {
				t.Errorf("naming thief %d, the phone has %d peers", named, len(phone.Peers()))
			}
		}
	}
}

func TestTheOwnerNamesAVictimWhoseFirstRemoverTheStolenDevicePaired(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 4)
	thief, phone, nas, tablet := d[0], d[1], d[2], d[3]
	v.ok(phone.Remove(thief.ID()))
	phone.commit()
	v.ok(thief.Remove(nas.ID()))
	thief.commit()
	meet(thief, tablet)
	v.ok(tablet.Remove(thief.ID()))
	tablet.commit()
	meet(tablet, phone)
	if tablet.overrulesKeeping(thief.ID(), phone.ID(), nas.ID()); tablet.peer(nas) == nil {
		t.Error("the thief's victim stays removed")
	}
}

func TestOverrulingNewKeysUndoesWhatTheEarlierOnesSigned(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 3)
	phone, nas, thief := d[0], d[1], d[2]
	phone.removes(thief.ID())
	thief.removes(phone.ID())
	thief.renew()
	meet(thief, nas)
	nas.overrulesKeeping(thief.ID(), phone.ID())
	if meet(nas, phone); nas.peer(phone) == nil || len(phone.Peers()) != 1 {
		t.Error("the thief's victim stays removed")
	}
}

func TestOverrulingADeviceThatTheSecondReleaseCutKeepsItsEarlierRemovals(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 3)
	laptop, nas, phone := d[0], d[1], d[2]
	laptop.relist(manyActs)
	meet(d...)
	laptop.removes(phone.ID())
	if meet(laptop, nas); nas.peer(phone) != nil {
		t.Fatal("the NAS has not heard of the removal")
	}
	v.ok(nas.RemoveListingTheOldestActs(laptop.ID()))
	if nas.overrules(laptop.ID()); nas.peer(phone) != nil {
		t.Error("the stolen phone is paired again")
	}
}

func TestAnEarlierReleasesOverrulingStandsUntilARollAndAfterIt(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 4)
	laptop, thief, nas, tablet := d[0], d[1], d[2], d[3]
	laptop.removes(thief.ID())
	thief.put("evil")
	thief.removes(nas.ID())
	meet(thief, tablet)
	v.ok(laptop.OverruleAsEarlier(v.paper, thief.ID()))
	for range 2 {
		meet(laptop, tablet, nas)
		if tablet.expectNo("evil"); len(tablet.Peers()) != 2 || tablet.peer(nas) == nil {
			t.Errorf("the tablet has %d peers", len(tablet.Peers()))
		}
		laptop.recover()
	}
}
