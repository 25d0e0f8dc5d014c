# A thief's rubbish key stops all erasing, even after his removal

State: fixed

**Found by** a reading of the documented limits.

**How it showed.** A stolen, unlocked device writes an edit under a key that it grants to the paper key alone, as rubbish. From then on reads warn, no device writes a checkpoint, and so no purge is erased. Removing the thief does not end it. `recover --keep-others` does.

**Cause.** Only the paper key can tell such a grant from an honest one, and no checkpoint may cover an edit that applies and was not read. That rule ended [real losses](../last-losses.md).

**Fix.** That rule stays. But once the edit's author is removed, a checkpoint leaves out that edit and all that he wrote after it, as it does an overdue seal. Those stay stored and are merged on top, and all else is erased as usual.
The snapshot remembers what has replaced or purged their values, so those do not come back. Once nothing is unreadable, the device that left them out writes a checkpoint of everything.

**Not taken.** Letting the owner discard the edit: he cannot tell rubbish from a lost device's real password either. Refusing, as for seals, when a later edit builds on what is left out: one `undo` of the thief's edits would stop erasing again.

**Limits.** Values that the removed device itself wrote after the unreadable edit [stay on disk](S3-edits-after-a-rubbish-key-stay-on-disk.md), purged or not, until `recover --keep-others`. So does the warning, which says to run that. While the thief is paired, checkpoints wait for a week first.

**Test.** `TestAPurgeIsErasedOnceTheAuthorOfARubbishKeyIsRemoved`. It now also has readable edits after the rubbish that the owner keeps, replaces and purges, a newcomer, a second checkpoint and the recovery.

**Changed tests.** `TestAnEditAheadOfItsKeyIsNotSummedUpUnread` wanted no checkpoint at all beside a removed device's unread edit, which is this bug. It now wants that no checkpoint covers the edit, that it is still stored after erasing,
that it is read once its key comes, and that a checkpoint then follows.

**Cost.** Such a checkpoint takes one more merge of the records. No change of format.
