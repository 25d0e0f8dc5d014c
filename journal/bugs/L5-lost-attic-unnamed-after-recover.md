# After `recover` in the same folder, a lost attic file was not named

State: fixed

**Found by** a model tester (clients and commands). Case: `lost-attic-unnamed-after-recover`.

**How it showed.** `undo --paper` said that there was no purged record, where it should have named the missing file.

**Cause.** [An earlier fix](L5-recovered-folder-calls-attic-damaged.md) took any recovery with no older file left for one that the second release had made from a backup.

**Fix.** Before a device changes its identity, it notes in its store the time of such an old recovery, or that there was none. This release's own recoveries are then never taken for one.
A folder that is paired again keeps the note.

**Test.** `TestFilesThatARecoveredFolderNeverHadAreNotLost`.

**Changed tests.** That test let a recovery by this release stand for one by the second. It now first requires that the files are named, and then removes the note to get the old state.

**Cost.** One small entry in the store, which backups leave out.
