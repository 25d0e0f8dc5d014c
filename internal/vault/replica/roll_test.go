package replica_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAnEarlierReleasesRecoveryThatARollHasNotSeenCrossesIt(t *testing.T) {
	t.Parallel()
	_, d := replicatest.NewVault(t, 3)
	laptop, phone, sold := d[0], d[1], d[2]
	old := phone.ID()
	recoverAsEarlier(phone)
	laptop.Overrules(sold.ID())
	phone.ShowsChain(laptop)
	if laptop.Peer(phone) != nil || laptop.Roster().Get(old).Paired() {
		t.Error("the phone is paired under its new keys or its old ones")
	}
}
