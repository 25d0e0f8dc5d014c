package replica_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/replica"
)

func (d *device) renewKeys(v *vault) {
	d.keys = crypt.NewDevice(rand.Reader, "renewed")
	v.ok(d.Renew(d.keys, crypt.Wrapped{}, false))
	d.commit()
}

func TestOverrulingEarlierKeysSparesARecoveryAfterARenewal(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 2)
	laptop, nas := d[0], d[1]
	old := laptop.ID()
	v.ok(nas.Remove(old))
	nas.commit()
	v.wall += time.Minute.Milliseconds()
	laptop.Tick()
	laptop.renewKeys(v)
	laptop.recover()
	meet(laptop, nas)
	v.wall += time.Minute.Milliseconds()
	_, err := laptop.Overrule(v.paper, old)
	if v.ok(err); !laptop.Self().Paired() {
		t.Error("the laptop has removed itself")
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
	if dropped, _ := nas.Dropped(laptop.Verdicts()); len(dropped) != 0 {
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
	if !slices.ContainsFunc(nas.Findings(), func(f replica.Finding) bool { return f.Kind == replica.Contested }) {
		t.Error("the crossed removals raise no alarm")
	}
	_, err := nas.Overrule(v.paper, thief.ID())
	if v.ok(err); !nas.Roster().Get(laptop.ID()).Paired() {
		t.Error("the laptop stays removed")
	}
	nas.commit()
	nas.expectNo("evil")
}

// The thief's postdated renewal removes the old keys, and the owner's removal of him repeats that.
func TestARepeatedRemovalDoesNotReachARecovery(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 2)
	laptop, nas, thief := d[0], d[1], d[0].reopened()
	laptop.recover()
	v.wall += time.Minute.Milliseconds()
	v.at(time.Hour, func() { thief.renewKeys(v) })
	meet(thief, nas)
	v.ok(nas.Remove(thief.ID()))
	nas.commit()
	if !slices.ContainsFunc(nas.Roster().Of(format.Remove), func(a *format.Revision) bool { return a.Op.Repeats != nil }) {
		t.Fatal("the NAS has repeated no removal")
	}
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
	if dropped, blamed := nas.Dropped(laptop.Verdicts()); len(dropped) != 1 || blamed {
		t.Errorf("pairing the laptop again would let in %d devices; blamed: %v", len(dropped), blamed)
	}
}
