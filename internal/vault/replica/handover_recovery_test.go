package replica

import (
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
)

func TestARecoveryShowsWhatTheFolderHadYetToHandOver(t *testing.T) {
	for name, removed := range map[string]bool{"paired": false, "removed": true} {
		t.Run(name, func(t *testing.T) {
			laptop := firstFolder(t)
			laptop.set("bank", "old")
			phone := laptop.pair("phone", nil)
			phone.set("bank", "new")
			if removed {
				laptop.ok(laptop.Remove(phone.ID()))
			}
			again := laptop.pairLocked("phone2", phone)
			if again.restart(); !again.carried.HandingOver() {
				t.Fatal("nothing waits to be handed over")
			}
			again.ok(again.Recover(crypt.PaperDevice(crypt.Secret{1}), crypt.NewDevice(again.cfg.Rand, "fresh"), crypt.Wrapped{}, false))
			if removed {
				again.expect([]string{"old"}, "new") // A thief may have written it.
			} else {
				again.expect([]string{"new"})
			}
		})
	}
}
