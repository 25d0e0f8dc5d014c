# A folder that the second release had recovered called its attic damaged

State: fixed

**Found by** a model tester (the fixes to the commands and to purges). Case: `recovered-folder-calls-attic-damaged`.

**How it showed.** After an upgrade, `undo --paper` named a missing attic file that the folder had never had.

**Cause.** The second release's backups hold the store's notes of attic files, and its recovery kept them. A note with no file now counts as damage.

**Fix.** On a device that the paper key admitted, a note from before that recovery counts only if the folder has some attic file from before it,
as one that was recovered in place does. Later notes always count.

**Not taken.** Dropping the notes with no file at the upgrade: that would hide a real loss on every folder.

**Test.** `TestFilesThatARecoveredFolderNeverHadAreNotLost`.

**Cost.** A folder that the second release recovered in place, and that loses all its earlier attic files, is taken for one from a backup, and does not name them.
At first that [held for every recovery](L5-lost-attic-unnamed-after-recover.md). The rule goes by the times in the names, to the second. The false alarm stays, until the notes expire, if the backup's writer had a clock that was ahead of the
recovery, or if the second release has since renewed the device or paired it again. Those two are from a reading, and have no test.
