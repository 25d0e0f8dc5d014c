package replica_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// The tablet has the first values, and the laptop has erased them and the rest on a timeout.
func TestCrossingAGapToACappedCheckpointTakesNoOldValue(t *testing.T) {
	t.Parallel()
	all := replicatest.WithMail(t, 3)
	laptop, nas, tablet := all[0], all[1], all[2]
	laptop.ReplaceOften("mail")
	replicatest.Meet(all...)
	laptop.Put("unseen")
	state, err := laptop.Records()
	laptop.World.OK(err)
	state.KeepFormerDepth()
	laptop.Background.WriteCheckpoint()
	waitWith(laptop, nas)
	laptop.World.Timeout = false
	all = []*replicatest.Device{laptop.Reopened(), nas.Reopened(), tablet}
	replicatest.Meet(all...)
	tablet.ExpectEveryValue("mail")
	replicatest.SettleOldValues("mail", all...)
}
