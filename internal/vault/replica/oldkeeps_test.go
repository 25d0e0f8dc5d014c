package replica

import (
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

// The nas knows the laptop's last edit of version 1 only from a checkpoint that no merge reads.
func TestAKeepNamesAnOldTipThatAMergeCanReach(t *testing.T) {
	laptop, phone := oldVault(t)
	nas, desk := laptop.pair("nas", nil), laptop.pair("desk", nil)
	phone.take(laptop)
	nas.take(laptop)
	phone.ok(phone.Remove(desk.local.ID))

	edit := laptop.oldEdit("bank", "old", laptop.author.Sign)
	laptop.ok(laptop.sealFor(nas, edit))
	desk.catchUp(laptop)
	desk.ok(desk.sealFor(laptop, laptop.oldSequel(edit, laptop.draft("mail", "later"))))
	nas.takeOnlyCheckpointOf(desk)

	phone.ok(phone.Remove(laptop.local.ID))
	nas.take(phone)
	// As a recovery does, which was showing all that the checkpoint has.
	nas.signKeeps(func(ref format.Ref) bool { return !nas.local.Graph.Holds(ref) })
	nas.expect([]string{"old"}, "later")
}
