# A restore that is made on 49c67af is lost to a purge that crosses it

State: fixed

**Found by** a reading of the [fix for restores](L8-emptied-trash-wipes-a-restored-record.md), which names it as left.

**How it shows.** A device that still runs 49c67af takes a record out of the trash. Another, which has not heard of that, empties its trash. The record is gone on every device, with no word.
For 30 days `undo --paper` brings it back, into the trash. A restore made on this release is safe, whichever release empties the trash.

**Cause.** That release's restore writes only the state, and takes no reserves with it.

**Why no fix was whole while the two releases synced.** The restore has no values, and the purging device may have erased them before it hears of the restore. They are then only on the restoring device.
That runs 49c67af, which kills them when the purge arrives and later erases them. So in a vault of two devices no store that this release runs on has them outside its attic, which only the paper key opens.

**Considered then, and not built.**

| Way | Why not |
|---|---|
| A device of this release writes the reserves when it sees such a restore | It helps only if that device is unlocked between the restore and the purge. It would also sign copies with nobody asking, of a thief's restore too, as [spares](L8-emptied-trash-wipes-a-restored-record.md#the-fix-that-was-undone) did |
| A purge yields to a restore | [The two releases would dispute each other's checkpoints](../restores-and-purges.md) |
| `trash empty` refuses while a device of that release is paired | A purge must work at once, and the restore may be from before that device's upgrade |

**Fix.** An earlier release now gets no edits from this one, so the purge cannot reach it, and no peer erases until it is upgraded. At its first unlock after that, the restoring device
replays the records as they were at the upgrade, and writes the reserves. It erases nothing before. So this is the first way above, narrowed to the device that made the restore.

**What is left.** If both devices still run the earlier release when they meet, its programs lose the record as before. Restores that version 1 made get no reserves.

**Tests.** `TestARestoreOfAnEarlierReleaseGetsItsReserves`, and `TestARestoreOfRelease050KeepsOldPasswordsFromACrossingPurge` on stored folders, where the purge comes before the unlock.

**Cost.** One more replay of the records, once, and only if there is such a restore. A locked device that had an edit which some peer lacked erases nothing until it is unlocked; `status` says so.
