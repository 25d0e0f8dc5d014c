package replica

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/crypt"
)

// An earlier release joined the two cuts, so the desk signed no keep for the edit that only it had seen.
func TestAnUpgradeKeepsWhatOneOfTwoRemoversHadSeen(t *testing.T) {
	for _, upgraded := range []bool{true, false} {
		laptop := firstFolder(t)
		phone, desk := laptop.pair("phone", nil), laptop.pair("desk", nil)
		phone.set("bank", "new")
		desk.take(phone)
		laptop.ok(laptop.Remove(phone.id))
		desk.ok(desk.Remove(phone.id))
		laptop.take(desk)
		laptop.Replica.state.Rejudged = !upgraded
		laptop.Upkeep(false)
		if _, err := laptop.state().Get("bank"); (err == nil) != upgraded {
			t.Errorf("upgraded: %v; the edit: %v", upgraded, err)
		}
	}
}

func TestThePaperKeyAlsoCutsWhatItsTargetPostdated(t *testing.T) {
	laptop := firstFolder(t)
	phone, twin := laptop.pair("phone", nil), laptop.pair("twin", nil)
	phone.take(laptop)
	phone.wait(time.Hour)
	phone.ok(phone.Remove(twin.id))
	laptop.take(phone)
	_, err := laptop.Overrule(crypt.PaperDevice(crypt.Secret{1}), phone.id)
	laptop.ok(err)
	if !laptop.roster.Get(twin.id).RemovedBy(laptop.roster.Paper.ID) {
		t.Error("the twin's edits are in time for another hour")
	}
}
