package replica

import (
	"testing"
	"time"
)

// The nas knows the laptop's last edit of version 1 only from a checkpoint that no merge reads.
func TestAKeepNamesAnOldTipThatAMergeCanReach(t *testing.T) {
	laptop, phone := oldVault(t)
	nas, desk := laptop.pair("nas", nil), laptop.pair("desk", nil)
	phone.take(laptop)
	nas.take(laptop)
	phone.ok(phone.Remove(desk.id))

	edit := laptop.oldEdit("bank", "old", laptop.author.Sign)
	laptop.ok(laptop.sealFor(nas, edit))
	desk.catchUp(laptop)
	desk.ok(desk.sealFor(laptop, laptop.oldSequel(edit, laptop.draft("mail", "later"))))
	nas.wait(time.Hour)
	nas.takeOnlyCheckpointOf(desk)

	phone.wait(2 * time.Hour)
	phone.ok(phone.Remove(laptop.id))
	nas.take(phone)
	nas.Upkeep(false)
	nas.expect([]string{"old"}, "later")
}
