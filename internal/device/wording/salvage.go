package wording

import (
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/findings"
)

// describeSalvage says what damage to the store has cost.
func describeSalvage(out *Finding, f findings.Finding, c *core.Core) {
	const kept = " The damaged files stay in the folder for 30 days, as kept-*.damaged*."
	const checkDevices = "check the disk; see that `keystead devices` shows none as paired that you had removed; run `keystead sync`"
	acknowledge := "`keystead forks ack " + f.ID + "`"
	out.What = "This device's store was damaged, and has been rebuilt from what was left."
	out.Next = "check the disk, run `keystead sync`, then " + acknowledge
	loss := c.Replica.Rollback.Loss()
	switch {
	case loss == nil:
		return
	case loss.Whole:
		out.Safe = "Nothing is missing." + kept
		return
	case c.Replica.Rollback.IsMadeGood(loss):
		out.Safe = "It has every edit that it had. `keystead status` counts any attachments that it lacks." + kept
		out.Next = checkDevices + "; then " + acknowledge
		return
	case loss.Count > 0 && loss.Unknown:
		out.What += " It has lost at least " + Counted(loss.Count, "change") + "."
	case loss.Count > 0:
		out.What += " It has lost " + Counted(loss.Count, "change") + "."
	default:
		out.What += " Its latest changes may be lost."
	}
	out.Safe = "What had reached another device comes back from it. Otherwise a record may be missing, or show an older value." + kept
	out.Next = checkDevices + "; look through `keystead held` and `keystead log`, and compare with a backup; then " + acknowledge
}
