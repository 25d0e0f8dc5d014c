package replica_test

import (
	"crypto/rand"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// changesOfMembers returns the acts that a device which is out can still pass on.
func changesOfMembers(d *replicatest.Device) []*format.Revision {
	return slices.Concat(d.Roster().Of(format.Admit), d.Roster().Of(format.Approve), d.Roster().Of(format.Remove))
}

func TestACrossedRollHoldsNothingThatBothSignersHad(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 3)
	laptop, phone, nas := d[0], d[1], d[2]
	laptop.Put("laptop's")
	phone.Put("phone's")
	replicatest.Meet(d...)
	laptop.Put("unheard")
	phone.Put("unheard too")
	replicatest.Meet(laptop, phone)
	v.OK(laptop.Recover(v.Paper, crypt.NewDevice(rand.Reader, "new"), crypt.Wrapped{}, true, nas.ID()))
	nas.Overrules(phone.ID())
	// The laptop is out from now on, so the tips of its cuts never come.
	nas.Enact(changesOfMembers(laptop)...)
	nas.Expect("laptop's", "phone's")
	nas.Overrules(phone.ID())
	nas.Expect("laptop's", "phone's")
}

func TestAnEarlierReleasesTakeoverThatCrossesARollRaisesTheAlarm(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 3)
	laptop, phone, nas := d[0], d[1], d[2]
	v.OK(phone.TakeOverAsEarlier(v.Paper, crypt.NewDevice(rand.Reader, "new")))
	laptop.Overrules(nas.ID())
	if laptop.Enact(changesOfMembers(phone)...); laptop.Self().Paired() || !laptop.AlarmsOfCrossedRolls() {
		t.Fatalf("paired: %v, alarm: %v", laptop.Self().Paired(), laptop.AlarmsOfCrossedRolls())
	}
	if laptop.Recovers(); !laptop.Self().Paired() || laptop.AlarmsOfCrossedRolls() {
		t.Error("one more recovery has not ended it")
	}
}

func TestToAnEarlierReleaseThePaperKeysRemovalBringsBackTheThiefsVictim(t *testing.T) {
	t.Parallel()
	for _, heard := range []bool{false, true} {
		_, d := replicatest.NewVault(t, 3)
		laptop, thief := d[0], d[1]
		thief.Removes(laptop.ID())
		if heard {
			thief.SendDismissal(laptop)
		}
		laptop.Overrules(thief.ID())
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
	saysItIsOut := func(d *replicatest.Device) bool {
		return slices.ContainsFunc(d.Findings.Newest(), func(f findings.Finding) bool { return f.Kind == findings.Unpaired && !f.Resolved })
	}
	_, d := replicatest.NewVault(t, 4)
	laptop, thief, victim, nas := d[0], d[1], d[2], d[3]
	thief.Removes(victim.ID())
	thief.SendDismissal(victim)
	thief.Tell(laptop)
	missed, _ := nas.Invite("tablet")
	replicatest.Meet(nas, missed)
	laptop.OverrulesKeeping(thief.ID(), victim.ID(), nas.ID())
	for on, out := range map[*replicatest.Device]bool{victim: false, missed: true} {
		on.StoreAsEarlier(laptop.Roster().Rolls()...)
		on.Step()
		if on = on.Reopened(); on.Self().Paired() == out || saysItIsOut(on) != out {
			t.Errorf("%s: paired %v, alarm %v", on.Self().Name, on.Self().Paired(), saysItIsOut(on))
		}
	}
}

func TestAnEarlierRecoveryOfADeviceThatIsOutDoesNotHoldItsEdits(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 2)
	laptop, phone := d[0], d[1]
	phone.Put("synced")
	replicatest.Meet(d...)
	phone.Put("unheard")
	recoverAsEarlier(phone)
	laptop.Keys = crypt.NewDevice(rand.Reader, "new")
	v.OK(laptop.Recover(v.Paper, laptop.Keys, crypt.Wrapped{}, false))
	laptop.Step()
	phone.ShowsChain(laptop)
	laptop.Expect("synced")
}

func TestARemovalThatOutlastsItsRollHoldsNothingThatItsSignerHad(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 3)
	laptop, phone, nas := d[0], d[1], d[2]
	phone.Put("phone's")
	replicatest.Meet(d...)
	phone.Put("unheard")
	replicatest.Meet(laptop, phone)
	v.OK(laptop.Recover(v.Paper, crypt.NewDevice(rand.Reader, "new"), crypt.Wrapped{}, true, nas.ID()))
	v.OK(laptop.Recover(v.Paper, crypt.NewDevice(rand.Reader, "newer"), crypt.Wrapped{}, true, nas.ID(), phone.ID()))
	nas.Overrules(phone.ID())
	nas.Enact(changesOfMembers(laptop)...)
	nas.Overrules(phone.ID())
	nas.Expect("phone's")
}
