package replica_test

import (
	"crypto/rand"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/members/membership"
	"keystead.example/keystead/internal/vault/reports/findings"
)

// changesOfMembers returns the acts that a device which is out can still pass on.
func (d *device) changesOfMembers() []*format.Revision {
	return slices.Concat(d.Roster().Of(format.Admit), d.Roster().Of(format.Approve), d.Roster().Of(format.Remove))
}

func TestACrossedRollHoldsNothingThatBothSignersHad(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 3)
	laptop, phone, nas := d[0], d[1], d[2]
	laptop.put("laptop's")
	phone.put("phone's")
	meet(d...)
	laptop.put("unheard")
	phone.put("unheard too")
	meet(laptop, phone)
	v.ok(laptop.Recover(v.paper, crypt.NewDevice(rand.Reader, "new"), crypt.Wrapped{}, true, nas.ID()))
	nas.overrules(phone.ID())
	// The laptop is out from now on, so the tips of its cuts never come.
	nas.Enact(laptop.changesOfMembers()...)
	nas.expect("laptop's", "phone's")
	nas.overrules(phone.ID())
	nas.expect("laptop's", "phone's")
}

func TestAnEarlierReleasesTakeoverThatCrossesARollRaisesTheAlarm(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 3)
	laptop, phone, nas := d[0], d[1], d[2]
	v.ok(phone.TakeOverAsEarlier(v.paper, crypt.NewDevice(rand.Reader, "new")))
	laptop.overrules(nas.ID())
	if laptop.Enact(phone.changesOfMembers()...); laptop.Self().Paired() || !laptop.alarmsOfCrossedRolls() {
		t.Fatalf("paired: %v, alarm: %v", laptop.Self().Paired(), laptop.alarmsOfCrossedRolls())
	}
	if laptop.recover(); !laptop.Self().Paired() || laptop.alarmsOfCrossedRolls() {
		t.Error("one more recovery has not ended it")
	}
}

func TestToAnEarlierReleaseThePaperKeysRemovalBringsBackTheThiefsVictim(t *testing.T) {
	t.Parallel()
	for _, heard := range []bool{false, true} {
		_, d := newVault(t, 3)
		laptop, thief := d[0], d[1]
		thief.removes(laptop.ID())
		if heard {
			thief.sendDismissal(laptop)
		}
		laptop.overrules(thief.ID())
		// An earlier release reads neither the roll nor the mark of its removal, and listens to the laptop only if the rest pairs it.
		acts := slices.Clone(thief.Roster().Acts)
		for _, a := range laptop.Roster().Of(format.Remove) {
			if a.Op.Ousts {
				read, op := *a, *a.Op
				read.Op, op.Ousts = &op, false
				acts = append(acts, &read)
			}
		}
		if as := membership.Build(acts); !as.Get(laptop.ID()).Paired() || as.Get(thief.ID()).Paired() {
			t.Errorf("heard %v: the laptop is out, or the thief is in", heard)
		}
	}
}

func TestAnUpgradeHeedsTheRollsThatTheEarlierReleaseStored(t *testing.T) {
	t.Parallel()
	saysItIsOut := func(d *device) bool {
		return slices.ContainsFunc(d.Findings.Newest(), func(f findings.Finding) bool { return f.Kind == findings.Unpaired && !f.Resolved })
	}
	_, d := newVault(t, 4)
	laptop, thief, victim, nas := d[0], d[1], d[2], d[3]
	thief.removes(victim.ID())
	thief.sendDismissal(victim)
	thief.tell(laptop)
	missed, _ := nas.welcome("tablet")
	meet(nas, missed)
	laptop.overrulesKeeping(thief.ID(), victim.ID(), nas.ID())
	for on, out := range map[*device]bool{victim: false, missed: true} {
		on.StoreAsEarlier(laptop.Roster().Rolls()...)
		on.commit()
		if on = on.reopened(); on.Self().Paired() == out || saysItIsOut(on) != out {
			t.Errorf("%s: paired %v, alarm %v", on.Self().Name, on.Self().Paired(), saysItIsOut(on))
		}
	}
}

func TestAnEarlierRecoveryOfADeviceThatIsOutDoesNotHoldItsEdits(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 2)
	laptop, phone := d[0], d[1]
	phone.put("synced")
	meet(d...)
	phone.put("unheard")
	phone.recoverAsEarlier()
	laptop.keys = crypt.NewDevice(rand.Reader, "new")
	v.ok(laptop.Recover(v.paper, laptop.keys, crypt.Wrapped{}, false))
	laptop.commit()
	phone.showsChain(laptop)
	laptop.expect("synced")
}
