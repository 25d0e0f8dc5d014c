package replica_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// Release 0.4.0 writes such a checkpoint, and so does a device with holes.
// TestAPurgeIsErasedBesidePartOfAnAbsentDevicesEdit has the same steps with one that leaves the part out.
func TestACheckpointThatHasPartOfAnAbsentDevicesEditWaitsForThatDevice(t *testing.T) {
	t.Parallel()
	laptop, phone, pages := replicatest.MoveLargeFolder(t)
	v := phone.World
	desk, _ := phone.Invite("desk")
	laptop.Send(phone, pages[0])
	replicatest.Meet(phone, desk)
	replicatest.Meet(phone, desk)
	phone.Put("junk")
	phone.Purge("junk")
	v.OK(phone.WriteCheckpointOverParts())
	phone.Step()
	for range 10 {
		v.Wall += 24 * 3600_000
		replicatest.Meet(phone, desk)
		for _, d := range []*replicatest.Device{phone, desk} {
			d.Upkeep(false)
			d.Step()
		}
	}
	phone.ExpectWaitFor(laptop)
	phone.ExpectUnder("new/", 0, true)
	for range 4 {
		replicatest.Meet(laptop, phone, desk)
	}
	if phone.Attic.Lasts() == 0 {
		t.Error("the purge is not erased once the rest has come")
	}
}
