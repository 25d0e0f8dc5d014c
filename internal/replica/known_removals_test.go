package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/membership"
)

func wrongIf(wrong bool, what string) error {
	if wrong {
		return errors.New(what)
	}
	return nil
}

// rosterOfTheLastRelease reads a device's acts without the two fields that 49c67af passes over.
func (d *device) rosterOfTheLastRelease() *membership.Roster {
	acts := slices.Clone(d.Roster().Acts)
	for i, a := range acts {
		if a.Kind == format.Admit || a.Kind == format.Remove {
			acts[i] = new(*a)
			acts[i].Op = new(*a.Op)
			acts[i].Op.Target, acts[i].Op.Repeats = nil, nil
		}
	}
	return membership.Build(acts)
}

func TestThePaperKeyTrustsAFirstRemoverThatTheStolenDevicePaired(t *testing.T) {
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
	_, err := tablet.Overrule(v.paper, thief.ID())
	v.ok(err)
	knownbug.Shows(t, "S2-a-first-remover-that-the-stolen-device-paired", wrongIf(!tablet.Roster().Get(nas.ID()).Paired(), "the thief's victim stays removed"))
}

func TestTheLastReleaseLetsTheVictimOfAPostdatedRemovalBack(t *testing.T) {
	t.Parallel()
	staysOut := func(ahead time.Duration) bool {
		v, d := newVault(t, 4)
		laptop, thief, nas, tablet := d[0], d[1], d[2], d[3]
		v.ok(laptop.Remove(thief.ID()))
		laptop.commit()
		v.at(ahead, func() { v.ok(thief.Remove(nas.ID())) })
		thief.commit()
		meet(thief, tablet)
		v.ok(tablet.Remove(thief.ID()))
		tablet.commit()
		meet(tablet, laptop)
		_, err := laptop.Overrule(v.paper, thief.ID())
		v.ok(err)
		return !laptop.rosterOfTheLastRelease().Get(nas.ID()).Paired()
	}
	if staysOut(0) {
		t.Fatal("the victim stays out with right clocks")
	}
	knownbug.Shows(t, "S2-the-last-release-misreads-two-kinds-of-removal", wrongIf(staysOut(time.Hour), "the thief's victim stays removed"))
}

// The remover is gone before it hears of the recovery, so it repeats nothing.
func TestTheLastReleaseLearnsOfARemovalThatHasMissedARecovery(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 3)
	laptop, phone, nas := d[0], d[1], d[2]
	old := phone.ID()
	phone.recover()
	meet(phone, nas)
	v.wall += time.Minute.Milliseconds()
	v.ok(laptop.Remove(old))
	laptop.commit()
	laptop.send(nas, laptop.Enclose(new(format.Letter), laptop.Roster().Of(format.Remove), nil))
	if nas.peer(phone) != nil {
		t.Fatal("this release takes the phone for paired")
	}
	knownbug.Shows(t, "S2-the-last-release-misreads-two-kinds-of-removal", wrongIf(nas.rosterOfTheLastRelease().Get(phone.ID()).Paired(), "the stolen phone is paired"))
}
