# One bad bit refused the whole vault

State: fixed

**Found by** a model tester, in 23 of 25 flips.

**How it showed.** Every command said that the store was damaged, `recover` and `join` too. Local-only edits were lost, and so was the vault of a sole device.

**Cause.** The audit at opening had two outcomes, whole or refused.

**Fix.** [Salvage](../salvage.md), whenever a folder is opened for writing.

**The same mistake elsewhere.**

- A bad bit in the tail's last record passed for an unconfirmed write. The [sign](a-copy-of-a-running-folder-lacks-saves.md) now shows that it was confirmed.
- One in a snapshot or attachment that no peer had cost all of that.
- One damaged attachment failed an export that was told to skip missing ones.
- `recover` needed the device's own keys, which it replaces.

**Tests.** `TestOneWrongByteCostsNothing`, `TestALostSectorCostsWhatWasInItAndNeverInSilence` and the others in `test/salvage_test.go`, which failed before; `FuzzSalvage`.

**Changed tests.** The first of those replaces `TestAFlippedBitLeavesTheWholeVaultOrIsReported`, and no longer allows a refusal. `TestAFolderWithARottedEditIsRefusedUntouchedAndAPeerReplacesIt` asked for the bug.
The tests of rotted chunks now spoil more than one byte.

**Left.** Damage of more than a byte costs the entries that it touches, and some exist only once on a device. [On a sole device that can cost more](a-lost-sector-can-cost-a-sole-device-more.md).
Later fixes cover [a folder that cannot be rebuilt](a-reader-cannot-open-a-damaged-folder.md), and [a save before the refill](a-save-before-the-refill-reused-a-number.md).

**Cost.** Nothing for a sound store but one more key read at opening. The kept files take as much room as the store.
