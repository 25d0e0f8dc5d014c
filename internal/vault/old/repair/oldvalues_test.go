package repair_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestACappedCheckpointTakesNoOldValueFromThoseWhoHaveTheEdits(t *testing.T) {
	t.Parallel()
	all := replicatest.WithMail(t, 2)
	all[0].ChangeOften("mail")
	replicatest.Meet(all...)
	all[1].ExpectEveryValue("mail")
	replicatest.SettleOldValues("mail", all...)
}

// The desk has erased to its capped checkpoint, and writes another from that after its upgrade.
func TestALockedDeviceKeepsTheOldValuesThatItsPeerHasErased(t *testing.T) {
	t.Parallel()
	all := replicatest.WithMail(t, 2)
	desk, nas := all[0], all[1]
	nas.Lock()
	desk.ReplaceOften("mail")
	replicatest.Meet(all...)
	state, err := desk.Records()
	desk.World.OK(err)
	state.KeepFormerDepth()
	desk.Background.WriteCheckpoint()
	replicatest.Meet(all...)
	if desk.StoresEdits() {
		t.Fatal("the desk has not erased")
	}
	desk.PurgeAmong(all...)
	if wait := nas.Eraser.ErasingWait(); !slices.Equal(wait.Devices, []format.DeviceID{nas.ID()}) || nas.Attic.Lasts() != 0 {
		t.Fatalf("the nas has erased, or does not wait for its unlock: %+v", wait)
	}
	nas.Unlock(nas.Keys.Author)
	replicatest.SettleOldValues("mail", all...)
}

func TestALockedDeviceErasesOnceAPeerHasRegainedTheOldValues(t *testing.T) {
	t.Parallel()
	all := replicatest.WithMail(t, 3)
	all[2].Lock()
	all[0].ChangeOften("mail")
	replicatest.Meet(all...)
	replicatest.SettleOldValues("mail", all...)
}
