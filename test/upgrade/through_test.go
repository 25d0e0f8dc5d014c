package upgrade

import "testing"

// An owner who took each release as it came has a folder that more than one of them has written.
func TestAFolderOpensThatAnEarlierReleaseHasUpgraded(t *testing.T) {
	for _, between := range gated {
		t.Run(between, func(t *testing.T) {
			_, all := newVault(t, releases[len(releases)-1], "laptop", "desk")
			laptop := all[0]
			laptop.set("bank", "first")
			rounds(all...)

			laptop.release = between
			laptop.set("mail", "second")

			laptop.upgrade()
			laptop.expect(map[string]string{"bank": "first", "mail": "second"})
			laptop.expectNoAlarm(laptop)
		})
	}
}
