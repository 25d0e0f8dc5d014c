# No purge was erased while a device had part of an absent device's large edit

State: fixed

**Found by** a reading of the [fix that hides such a part](W-a-peer-shows-part-of-a-large-edit.md), which brought it. A test of the replica then reproduced it.

**How it showed.** A device sent part of an edit of over 384 KiB, and stayed away while it was still paired. A device that had the part erased no later purge, where seven days are promised. Every read warned meanwhile.

**Cause.** `ripe` refuses a checkpoint that covers a hidden part, since only the edits themselves let the records be shown without it. And each checkpoint covered all that its author held.

**Fix.** A checkpoint [leaves the part out](W-a-checkpoint-brings-part-of-an-edit.md), so that locked devices can erase to it too.

**Not taken.** Ending the wait after a week, as [other waits for an absent peer](S3-erasing-waits-for-an-absent-peer.md) end: the part would then show. A private snapshot without the parts: a locked device cannot make one.

**What is left.** The wait remains for a checkpoint that has the part: one by 49c67af, or by a device that had holes then. All erasing [now waits for an absent device](../erasing-by-agreement.md), so that is no longer a fault (`TestACheckpointThatHasPartOfAnAbsentDevicesEditWaitsForThatDevice`).

**Test.** `TestAPurgeIsErasedBesidePartOfAnAbsentDevicesEdit`, which failed before.

**Cost.** As for that fix.
