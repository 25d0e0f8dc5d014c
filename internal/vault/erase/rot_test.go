package erase_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestRotHoldsUpErasingForADayAndSaysSo(t *testing.T) {
	t.Parallel()
	v, all := replicatest.NewVault(t, 2)
	d, peer := all[0], all[1]
	chunks := d.ImportFiles(10)
	d.Put("junk")
	replicatest.Meet(all...)
	peer.FetchAll(d)
	d.Purge("junk")
	d.Background.WriteCheckpoint()
	d.Step()
	d.Rot(chunks[0])
	for range 3 {
		d.Tell(peer)
		peer.FetchAll(d)
		peer.TellWithoutChunks(d)
	}
	if wait := d.Eraser.ErasingWait(); !d.StoresEdits() || !wait.Rot || wait.Since == 0 {
		t.Fatalf("it has erased, or does not say why not: %+v", wait)
	}
	v.Wall += 25 * 3600_000
	d.Tick()
	d.RequestUpkeep()
	if d.Step(); d.StoresEdits() {
		t.Error("it still waits")
	}
}
