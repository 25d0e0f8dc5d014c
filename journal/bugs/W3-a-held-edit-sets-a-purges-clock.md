# A removed device's held edit decided what a purge erases, and which password is shown

State: fixed

**Found by** a model that read `purge --history`, and confirmed in tests of the merge. It was not run on the real programs.

**How it showed.** A held edit has a logical clock above the vault's: its device made many edits after its removal, or lied. The owner purges that record, or discards the edit and purges the history.
After a whole purge, a password that had crossed it was missing from the history once replaced, and so was each later one, until the vault's clock had caught up.
A purge of the history raised the vault's clock to the held edit's, even to its limit. So the rewritten password outranked a newer one that crossed it, and that edit's history was erased.

**Cause.** A purge erases dead writes up to a clock, and took it from all of the record's changes. That kept a held value out of the history in case its edit came to apply.

**Fix** (`internal/vault/records/purge.go`). A whole purge goes no higher than the vault's clock, and a purge of the history takes its clock from applied changes alone.
Both name the held changes above that, and a value that a purge names is forgotten whatever its clock.

**Later.** An inferred purge (`purgeOnly`) still took the clocks of all that it named. Purges now [go by name](../what-an-edit-has-seen.md): `TestAnInferredPurgeTakesNoClockFromAHeldEdit`.

**Tests.** `TestAHeldEditsClockHasNoSayInThePurgeOfAHistory` and `TestAHeldEditsClockTakesNoHistoryFromWhatOutlivesAPurge`, which failed before.

**Since then** a held purge [is never accepted](../refusing-crossings.md), so the test of an inferred one is gone.
