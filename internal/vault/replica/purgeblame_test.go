package replica_test

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestAnUntoldPurgeIsNotListedUnderTheCheckpointsAuthor(t *testing.T) {
	t.Parallel()
	var author format.DeviceID
	tablet, _ := removeFromADrawer(t, func(laptop, phone *replicatest.Device) {
		phone.Purge("leaked")
		replicatest.Meet(laptop, phone)
		laptop.Put("junk")
		laptop.Purge("junk")
		laptop.World.OK(laptop.WriteCheckpointOverParts())
		author = laptop.ID()
	})
	held := heldAt(tablet, "leaked")
	if len(held) != 1 {
		t.Fatalf("%+v is held, want one delete", held)
	}
	if !held[0].Untold || held[0].Writer != author {
		t.Errorf("%+v is held, want a delete by an unknown device in the laptop's checkpoint", held[0])
	}
}
