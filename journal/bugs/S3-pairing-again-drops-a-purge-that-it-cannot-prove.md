# A purged record returns when its folder is paired again and cannot prove the purge

State: open

**Found by** a model tester (the fixes to upgrades), in `rejoin-drops-purge-of-a-reused-path`, and a reading for the other two ways. 49c67af handed over no erased purge at all.

**How it shows.** A vault is recovered from a backup made before a purge. A folder that has erased that purge is paired again, and no purge is held, if:

1. the folder has another record at that path, or with that ID. The purged values are then merged into the new record, or take its path;
2. the record's last author was restored between the purge and the backup, so that its chain has forked; or
3. the record has a value from version 1 that is too old for a snapshot's summary to name.

**Cause.** An erased purge shows only as an absence (`erasedpurges.go`). In the first case the record does not seem absent, since an ID comes from the path. In the others no hash shows that the folder had seen the value.

**Tried.** Comparing numbers covered the last two, and [purged records that the folder had never seen](S3-pairing-again-invents-a-purge.md). Nothing was tried for the first, for lack of time: a purge by ID would have to spare the new record's values.
For the second, the estate could keep the hashes of the folder's own spine.

**Tests.** `TestKnownPairingAgainDropsThePurgeOfAReusedPath`, `TestKnownPairingAgainDropsAPurgeBelowAFork` and `TestKnownAnErasedPurgeOfAnEditTooOldToBeNamedIsDropped`.
