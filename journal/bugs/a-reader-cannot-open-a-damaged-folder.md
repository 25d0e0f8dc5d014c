# A damaged folder could not be read unless it could be rebuilt

State: fixed

**Found by** a reading of the code.

**How it showed.** A `Reader` failed until the app had opened the folder. So did every command, if the folder was read-only or its disk full.

**Cause.** A [salvage](../salvage.md) always wrote a second store.

**Fix.** The same salvage can fill a store in memory, whose chunks stay in the damaged file. That can be read, exported and backed up. A running device rebuilds the folder once it has room.

**Test.** `TestAReaderGetsWhatADamagedFolderStillHas`, which was expected to fail, and the others in `test/salvage_readonly_test.go`. The real programs were run on a read-only mount and on a full one.

**Cost.** Each such opening searches the whole file again.
