# A `purge --now` that failed spoilt the undoing of later purges

State: fixed

**Found by** a model tester (the fixes to purges and the store): `failed-purge-now-spoils-later-undo`.

**How it showed.** On a full disk the command said that nothing was saved. A record that was alive then, and purged later, could not be brought back.

**Cause.** The attic's files were deleted before the new line was written. The old line stayed, without its floor.

**Fix.** They are deleted after the commit. That alone would let a kill leave an old floor, with final records in it, to be read for 30 days. So the line names the files that it ends.
Those are never read, and are deleted at the next opening.

**Tests.** `TestTheAtticStaysIfThePurgesCouldNotBeMadeFinal` and `TestAtticFilesThatAKillLeftAreNotReadAndAreDeleted`, both seen to fail before.

**Cost.** On a disk with no room for one write, the command no longer frees the attic's space. The stored line has one more field.
