package replica_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
)

// expectEveryValue requires the first value of a record, and all those of replaceOften.
func (d *device) expectEveryValue(path string) {
	d.vault.Helper()
	state, err := d.Records()
	d.vault.ok(err)
	history, err := state.History(path)
	d.vault.ok(err)
	if want := records.FormerDepth + 3; len(history) != want {
		d.vault.Errorf("%s lists %d values, want %d", d.Self().Name, len(history), want)
	}
}

// settleOldValues requires that some devices erase their history, stop writing checkpoints, and keep every value.
func settleOldValues(path string, all ...*device) {
	v := all[0].vault
	v.Helper()
	round := func() {
		for _, d := range all {
			d.commit()
			d.Aside.WriteCheckpoint()
			d.commit()
			meet(all...)
		}
	}
	round()
	round()
	frontier := all[0].Graph().Frontier()
	if round(); !slices.Equal(all[0].Graph().Frontier(), frontier) {
		v.Error("checkpoints go on")
	}
	for _, d := range all {
		if d.reopened().expectEveryValue(path); d.storesEdits() {
			v.Errorf("%s has not erased", d.Self().Name)
		}
	}
}

func withMail(t *testing.T, n int) []*device {
	_, all := newVault(t, n)
	all[0].put("leaked")
	all[0].put("mail")
	meet(all...)
	return all
}

func TestACappedCheckpointTakesNoOldValueFromThoseWhoHaveTheEdits(t *testing.T) {
	t.Parallel()
	all := withMail(t, 2)
	all[0].changeOften("mail")
	meet(all...)
	all[1].expectEveryValue("mail")
	settleOldValues("mail", all...)
}

// The desk has erased to its capped checkpoint, and writes another from that after its upgrade.
func TestALockedDeviceKeepsTheOldValuesThatItsPeerHasErased(t *testing.T) {
	t.Parallel()
	all := withMail(t, 2)
	desk, nas := all[0], all[1]
	nas.Lock()
	desk.replaceOften("mail")
	meet(all...)
	state, err := desk.Records()
	desk.vault.ok(err)
	state.KeepFormerDepth()
	desk.Aside.WriteCheckpoint()
	meet(all...)
	if desk.storesEdits() {
		t.Fatal("the desk has not erased")
	}
	desk.purgeAmong(all...)
	if wait := nas.Eraser.ErasingWait(); !slices.Equal(wait.Devices, []format.DeviceID{nas.ID()}) || nas.Attic.Lasts() != 0 {
		t.Fatalf("the nas has erased, or does not wait for its unlock: %+v", wait)
	}
	nas.Unlock(nas.keys.Author)
	settleOldValues("mail", all...)
}

func TestALockedDeviceErasesOnceAPeerHasRegainedTheOldValues(t *testing.T) {
	t.Parallel()
	all := withMail(t, 3)
	all[2].Lock()
	all[0].changeOften("mail")
	meet(all...)
	settleOldValues("mail", all...)
}

// The tablet has the first values, and the laptop has erased them and the rest on a timeout.
func TestCrossingAGapToACappedCheckpointTakesNoOldValue(t *testing.T) {
	t.Parallel()
	all := withMail(t, 3)
	laptop, nas, tablet := all[0], all[1], all[2]
	laptop.replaceOften("mail")
	meet(all...)
	laptop.put("unseen")
	state, err := laptop.Records()
	laptop.vault.ok(err)
	state.KeepFormerDepth()
	laptop.Aside.WriteCheckpoint()
	laptop.waitWith(nas)
	laptop.vault.timeout = false
	all = []*device{laptop.reopened(), nas.reopened(), tablet}
	meet(all...)
	tablet.expectEveryValue("mail")
	settleOldValues("mail", all...)
}
