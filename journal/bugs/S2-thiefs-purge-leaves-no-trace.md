# A thief's purge left no trace

State: fixed

**Found by** a model tester (guards): `thiefs-purge-leaves-no-trace`.

**How it showed.** A stolen phone purged a record. The owner followed the guide, `log --device phone` said "no changes", and nothing led to `undo --paper` before its 30 days ran out.

**Cause.** The log is made from the records, and a purge leaves nothing in those.

**Fix.** Each device notes who purged and when, as it erases, and keeps that as long as the attic does. `log` lists it, and `devices remove` and `log --device` point to `undo --paper`.
A device that erases while locked, or crosses a gap, cannot read the edits. It lists the checkpoint as a `possible-purge` by its author.

**Not chosen.** A mark in the records, written by the purge. It would reach every device, but a thief could leave it out by running the last release.

**Tests.** `TestAPurgeIsListedUnderItsAuthorAlsoOnceErased`, and the transcript `undo_purge.txt`.

**A thief who held his own checkpoint back** was not named on a locked device, so `log --device` missed him. The note is now made for each device that has an edit under the checkpoint.
The purges that a checkpoint tells would name fewer, but that list is bounded, and skips a purge of a long history. `TestALockedDeviceListsAPurgeUnderAThiefWhoWroteNoCheckpoint` was expected to fail.
The price is more `possible-purge` lines there, also for a checkpoint that was written for the history's length.

**A second fix.** A folder that was paired again kept its attic, but not these notes, so `log` listed no purge there. They now go with the attic. `TestAFolderThatIsPairedAgainStillListsItsPurges` failed before.

**Cost.** A new key, `purges`, in the store. An unlocked device decrypts each edit once more as it erases; not measured. `log --json` has two new actions, with an empty path.
