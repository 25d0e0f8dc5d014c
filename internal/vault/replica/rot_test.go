package replica_test

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAVaultWithAForkedChainOpensWhicheverChunkRots(t *testing.T) {
	t.Parallel()
	v, all := replicatest.NewVault(t, 3)
	replicatest.Meet(all...)
	restored := all[2].Reopened()
	all[2].Put("one")
	all[2].Tell(all[0])
	restored.Put("other")
	restored.Tell(all[1])
	replicatest.Meet(all[:2]...)
	purgeAndWaitWith(all[0], all[1])
	for _, h := range all[0].StoredChunks() {
		d := all[0].Reopened()
		d.Rot(h)
		d = d.Reopened()
		_ = d.Readback.FindRot()
		d.FetchAll(all[1])
		d = d.Reopened()
		_, err := d.Records()
		v.OK(errors.Join(err, d.Readback.FindRot()))
	}
}
