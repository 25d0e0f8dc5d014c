package replica

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
)

// An earlier release joined the two cuts, so the desk signed no keep for the edit that only it had seen.
func TestAnUpgradeKeepsWhatOneOfTwoRemoversHadSeen(t *testing.T) {
	for _, c := range []struct{ upgraded, exact bool }{{upgraded: true}, {}, {upgraded: true, exact: true}} {
		laptop := firstFolder(t)
		phone, desk := laptop.pair("phone", nil), laptop.pair("desk", nil)
		phone.set("bank", "new")
		desk.take(phone)
		if c.exact {
			laptop.ok(laptop.Remove(phone.local.ID))
		} else {
			laptop.ok(laptop.RemoveAsEarlier(phone.local.ID))
		}
		desk.ok(desk.RemoveAsEarlier(phone.local.ID))
		laptop.take(desk)
		laptop.Replica.state.Rejudged = !c.upgraded
		laptop.Upkeep(false)
		if _, err := laptop.state().Get("bank"); (err == nil) != (c.upgraded && !c.exact) {
			t.Errorf("%+v; the edit: %v", c, err)
		}
	}
}

func TestAPostdatedRemovalLeavesItsTargetNoTime(t *testing.T) {
	laptop := firstFolder(t)
	phone, twin := laptop.pair("phone", nil), laptop.pair("twin", nil)
	phone.take(laptop)
	phone.wait(time.Hour)
	phone.ok(phone.Remove(twin.local.ID))
	twin.set("bank", "evil")
	laptop.take(twin)
	laptop.take(phone)
	_, err := laptop.Overrule(crypt.PaperDevice(crypt.Secret{1}), phone.local.ID)
	laptop.ok(err)
	laptop.Upkeep(false)
	laptop.expect(nil, "evil")
}

func TestAnEarlierReleasesKeepCountsOnlyForItsOwnKindOfRemoval(t *testing.T) {
	for _, exact := range []bool{false, true} {
		laptop := firstFolder(t)
		phone, nas := laptop.pair("phone", nil), laptop.pair("nas", nil)
		phone.set("bank", "unseen")
		nas.take(phone)
		if exact {
			laptop.ok(laptop.Remove(phone.local.ID))
		} else {
			laptop.ok(laptop.RemoveAsEarlier(phone.local.ID))
		}
		nas.take(laptop)
		nas.ok(nas.KeepAsEarlier(phone.local.ID))
		if laptop.take(nas); len(laptop.trust.Roster().Of(format.Keep)) != 1 {
			t.Fatal("the keep is not stored")
		}
		if exact {
			laptop.expect(nil, "unseen")
		} else {
			laptop.expect([]string{"unseen"})
		}
	}
}
