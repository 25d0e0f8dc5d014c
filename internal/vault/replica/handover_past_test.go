package replica

import (
	"slices"
	"testing"
)

func TestPairingAgainHandsOverOldValuesThatSurviveOnlyInASnapshot(t *testing.T) {
	laptop := firstFolder(t)
	laptop.set("bank", "the vault's")
	phone := laptop.pair("phone", nil)
	laptop.ok(laptop.Remove(phone.local.ID))
	for _, path := range []string{"bank", "mail"} {
		for _, value := range []string{"first", "in force", "rejected"} {
			phone.set(path, value)
		}
	}
	phone.set("scrap", "x")
	phone.purge("scrap")
	phone.eraser.EraseTo(phone.checkpoints.Get(phone.signCheckpoint(unaltered).Hash))
	again := laptop.pair("again", phone)
	again.acceptAll()
	for path, want := range map[string][]string{"bank": {"rejected", "in force", "first", "the vault's"}, "mail": {"rejected", "in force", "first"}} {
		history, err := again.state().History(path)
		again.ok(err)
		var got []string
		for _, v := range history {
			got = append(got, v.Value)
		}
		if _, conflicts, held := again.state().Counts(); !slices.Equal(got, want) || conflicts+held > 0 {
			t.Errorf("%s has had %q, with %d conflicts and %d held values", path, got, conflicts, held)
		}
	}
}
