package replica_test

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func showsRecord(d *replicatest.Device, path string) bool {
	state, err := d.Records()
	d.World.OK(err)
	_, err = state.Get(path)
	return err == nil
}

// lockedKeepApplies has a locked nas sign a keep for a removed phone's held edit, and reports whether the remover then applies it.
// With letIn, the owner overrides its refusal.
func lockedKeepApplies(t *testing.T, letIn bool, remove func(laptop, phone *replicatest.Device)) bool {
	v, all := replicatest.NewVault(t, 3)
	laptop, nas, phone := all[0], all[1], all[2]
	nas.Lock()
	remove(laptop, phone)
	phone.Put("late")
	replicatest.Meet(phone, nas)
	replicatest.Meet(laptop, nas)
	if showsRecord(laptop, "late") || laptop.Reporter.Status().Held == 0 {
		t.Fatal("the late edit is not held")
	}
	v.OK(nas.KeepAsEarlier(phone.ID()))
	nas.Step()
	replicatest.Meet(laptop, nas)
	if letIn {
		laptop.Acknowledges(findings.FalseKeep)
		replicatest.Meet(laptop, nas)
	}
	if laptop.HasKept() != letIn {
		t.Fatal("the keep has come:", !letIn)
	}
	return showsRecord(laptop, "late")
}

func TestALockedDeviceCannotMakeAHeldEditApply(t *testing.T) {
	t.Parallel()
	if lockedKeepApplies(t, true, func(laptop, phone *replicatest.Device) { laptop.Removes(phone.ID()) }) {
		t.Error("the edit applies")
	}
}

func TestALockedDeviceCannotExtendAnEarlierReleasesCut(t *testing.T) {
	t.Parallel()
	applies := lockedKeepApplies(t, false, func(laptop, phone *replicatest.Device) {
		laptop.World.OK(laptop.RemoveAsEarlier(phone.ID()))
		laptop.Step()
	})
	if applies {
		t.Error("the held edit applies")
	}
}

func TestARecordThatACheckpointLeftOutComesBackAsAPurgedOneDoes(t *testing.T) {
	t.Parallel()
	for _, leftOut := range []bool{false, true} {
		all := replicatest.WithMail(t, 2)
		v, phone := all[1].World, all[1]
		all[0].Lock()
		if phone.Purge("leaked"); !leftOut {
			phone.Purge("mail")
		} else {
			state, err := phone.Records()
			v.OK(err)
			draft, err := edit.Purge(state, v.Wall, rand.Reader, "mail")
			v.OK(err)
			state.Apply(records.Batch{Body: draft.Bodies[0].Data}) // In its memory alone.
		}
		phone.Background.WriteCheckpoint()
		phone.Step()
		if replicatest.Meet(all...); phone.StoresEdits() {
			t.Fatal("the phone has not erased")
		}
		tablet, _ := phone.Invite("tablet")
		for range 3 {
			replicatest.Meet(all[0], phone, tablet)
		}
		if tablet.Joining() {
			t.Fatal("the tablet has not joined")
		}
		if tablet.ExpectQuiet(); showsRecord(tablet, "mail") {
			t.Fatal("the tablet has the record")
		}
		all[0].Unlock(all[0].Keys.Author)
		all[0].ExpectUndoable("leaked", "mail")
	}
}
