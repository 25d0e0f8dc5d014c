package replica_test

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

// The second release writes such a checkpoint, and so does a device with holes.
// TestAPurgeIsErasedBesidePartOfAnAbsentDevicesEdit has the same steps with one that leaves the part out.
func TestAPurgeIsErasedUnderACheckpointThatHasPartOfAnAbsentDevicesEdit(t *testing.T) {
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
	var wrong error
	if phone.AtticLasts() == 0 {
		wrong = errors.New("the purge is not erased after ten days")
	}
	phone.expectUnder("new/", 0, true)
	phone.waitWith(laptop) // It is erased once the rest has come.
	knownbug.Shows(t, "remainders-of-fixed-bugs", wrong)
}
