# A purged record of version 1 returned when its folder was paired with an older vault

State: fixed

**Found by** a reading: the [fix for other records](S3-pairing-again-drops-an-erased-purge.md) named it as left.

**How it showed.** A record with a value from version 1 was purged after a backup, and erased. The vault was recovered from that backup, and a surviving folder was paired again. The record was back on both, with no warning.
The same held for any record if the folder had holes or given-up edits.

**Cause.** An erased purge shows only as an absence from a snapshot, and in these cases the hand-over inferred nothing from that.

**Fix.** The estate keeps the snapshots' summaries of version 1, and the numbers of the edits that they gave up. An edit too old for a summary to name went by its number, [until that guess was undone](S3-pairing-again-invents-a-purge.md).
Values that a seal has too are now noted beside the others, or their records would seem purged. Holes lie outside the usable snapshots, and need no exception.

**What this could not infer.** If 49c67af began the pairing, it noted nothing of the snapshots. Nor does a checkpoint that gave up edits without numbering them say what it has seen. Both were [fixed later](S3-pairing-again-drops-a-purge-of-the-last-release.md).

**Tests.** `upgrade-rejoin-with-an-erased-purge` and `TestASnapshotThatGaveUpEditsShowsOnlyTheOtherPurges`. `TestAFolderWithHolesHandsOverItsErasedPurges` was added later, and fails if a folder with holes notes nothing.

**Cost.** Two more local fields and one more kind of leftover, until the hand-over. Not measured.
