package wording

import (
	"strconv"
	"strings"

	"keystead.example/keystead/internal/device/naming"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/findings"
)

// nextIfNotRestored has the two causes of that alarm which call for new keys. A restore does not: they would
// turn the edits that it has forgotten into a removed device's.
const nextIfNotRestored = "on a copy whose original is still in use, `keystead renew --keep-old`; if you did neither, `keystead renew --no-sync` shuts out whoever has its keys"

// describeCopies adds to the alarm `restored` what this device has found out since.
func describeCopies(out *Finding, f findings.Finding, c *core.Core) {
	if c.Replica.IsRestored() {
		out.Next = "run `keystead sync` here, on another device, and here again; then, " + out.Next
	}
	if c.Replica.Rollback.Copy() != 0 {
		out.What = "Another copy of this device's folder is in use, with the same keys."
		out.Safe = "The edits of both are kept. Other devices count an edit as synced here only once each copy has it, and erase no history."
		out.Next = "run `keystead renew --keep-old` on the copy; if that is gone, `keystead forks ack " + f.ID + "`; if you made no copy, `keystead renew --no-sync` here"
	}
	if c.Replica.Rollback.Overwrote() {
		out.What += " It has written over a deposit under its keys of which it could not read all."
	}
}

// awaitedSources names the devices that can refill this restored one, and how to give them up.
func awaitedSources(c *core.Core) string {
	var names, ids []string
	for _, p := range c.Replica.AwaitedSources() {
		names, ids = append(names, strconv.Quote(naming.NameOrID(c, p.ID))), append(ids, p.ID.String()[:naming.ShortID])
	}
	if names == nil {
		return ""
	}
	return "; it waits for " + strings.Join(names, " or ") + ": if gone for good, `keystead devices remove " + strings.Join(ids, " ") + "`"
}
