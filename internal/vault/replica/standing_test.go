package replica_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestOnlyASoundStoreAgreesToErasing(t *testing.T) {
	t.Parallel()
	_, all := replicatest.NewVault(t, 3)
	all[2].SetProvisional(true)
	all[2].Step()
	all[2] = all[2].Reopened()
	all[0].PurgeAmong(all...)
	all[0].ExpectWaitFor(all[2])
	all[2].SetProvisional(false)
	if replicatest.Meet(all...); all[0].StoresEdits() {
		t.Error("nothing is erased once all are sound")
	}
}
