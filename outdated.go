package keystead

import "keystead.example/keystead/internal/vault/reports/findings"

// outdatedWording is wording for a device that must be upgraded: a peer, or this one.
func outdatedWording(f findings.Finding, first, second string, remove func(int) string) (what, safe, next string) {
	if len(f.Devices) > 1 {
		return second + " has written changes that only a later release of Keystead can read, so records here may be out of date.",
			"Nothing is lost, and this device erases nothing meanwhile.",
			"upgrade Keystead on this device, or if that one is not in your hands, `" + remove(1) + "`"
	}
	return first + " ran an earlier release when it was last heard from. Until it is upgraded, it gets no edits from this device, and what it holds does not count as synced.",
		"Both keep their edits, and merge them once it is upgraded.",
		"upgrade Keystead on " + first + " and sync there, or if it is gone, `" + remove(0) + "`"
}
