package replica_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestOldValuesThatACheckpointHidesComeBack(t *testing.T) {
	t.Parallel()
	_, all := replicatest.NewVault(t, 3)
	thief, laptop, nas := all[0], all[1], all[2]
	thief.Put("bank")
	thief.Put("leaked")
	thief.ReplaceOften("bank")
	replicatest.Meet(all...)
	thief.HideOldValues()
	thief.Step()
	replicatest.Meet(all...)
	laptop.ExpectEveryValue("bank")
	replicatest.SettleOldValues("bank", laptop, nas, thief)
}
