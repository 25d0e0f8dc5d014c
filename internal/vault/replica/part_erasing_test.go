package replica_test

import "testing"

// The second release writes such a checkpoint, and so does a device with holes.
// TestAPurgeIsErasedBesidePartOfAnAbsentDevicesEdit has the same steps with one that leaves the part out.
func TestACheckpointThatHasPartOfAnAbsentDevicesEditWaitsForThatDevice(t *testing.T) {
	t.Parallel()
	laptop, phone, pages := moveLargeFolder(t)
	v := phone.vault
	desk, _ := phone.welcome("desk")
	laptop.send(phone, pages[0])
	meet(phone, desk)
	meet(phone, desk)
	phone.put("junk")
	phone.purge("junk")
	v.ok(phone.WriteCheckpointOverParts())
	phone.commit()
	for range 10 {
		v.wall += 24 * 3600_000
		meet(phone, desk)
		for _, d := range []*device{phone, desk} {
			d.Upkeep(false)
			d.commit()
		}
	}
	phone.expectWaitFor(laptop)
	phone.expectUnder("new/", 0, true)
	for range 4 {
		meet(laptop, phone, desk)
	}
	if phone.Attic.Lasts() == 0 {
		t.Error("the purge is not erased once the rest has come")
	}
}
