# A locked device does not warn of old edits that a settle covered before they came

State: fixed

**Found by** the simulator, in 4 of 1,000 seeds of a script with a vault of version 1, once [cuts were exact](../exact-cuts.md). The real programs have not been tried.

**How it showed.** A device removes another before it has the chunks of that one's seal. It learns the names of those edits from a checkpoint that the removal has spoilt. Later a usable checkpoint brings their values, as held.
Locked, the device gave no warning. Unlocked, it listed them.

**Cause.** With nothing held, it had signed a settle for every edit of version 1 that it knew by name. A settle says that the owner has dealt with those.

**Fix.** A settle names only those that the records have taken in, from a seal or a checkpoint in use. Until the others come, a locked device that has not counted says that something may be held.

**Test.** `TestASettleLeavesOutOldEditsThatAreKnownOnlyByName`, which failed before. The script passes 1,000 seeds.
