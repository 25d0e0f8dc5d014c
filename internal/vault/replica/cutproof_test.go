package replica_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// An earlier release has erased the phone's edit after a week, and would have kept it for having come in time.
func TestAnEditThatWasErasedOnATimeoutIsHeldPastAnExactCut(t *testing.T) {
	t.Parallel()
	v, d := replicatest.NewVault(t, 3)
	phone, nas, tablet := d[0], d[1], d[2]
	phone.Put("bank")
	purgeAndWaitWith(phone, nas)
	v.Timeout = false
	nas = nas.Reopened()
	nas.Expect("bank")
	tablet.Removes(phone.ID())
	for range 4 {
		replicatest.Meet(tablet, nas)
		for _, each := range []*replicatest.Device{tablet, nas} {
			each.Upkeep(false)
			each.Background.WriteCheckpoint()
			each.Step()
		}
	}
	for _, each := range []*replicatest.Device{tablet, nas} {
		if each.ExpectNo("bank"); len(heldAt(each, "bank")) == 0 || each.HasKept() {
			t.Errorf("%s does not hold the edit", each.Keys.Identity.Name)
		}
	}
}
