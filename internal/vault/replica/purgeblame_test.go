package replica_test

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/knownbug"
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
	var wrong error
	if held[0].Writer == author {
		wrong = errors.New("the phone's purge is listed under the laptop")
	}
	knownbug.Shows(t, "an-untold-purge-is-listed-under-another-device", wrong)
}
