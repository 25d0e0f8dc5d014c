# A copy of an open folder that lacks `vault.tail` looks whole

State: open

**Found by** a reading: the [fix for slow copies](L7-slow-copy.md) names it as left.

**How it shows.** A backup program copies `vault.db` of a running vault, and misses `vault.tail`. On another machine the copy opens with no alarm, and lacks the latest edits.

**Cause.** A closed vault has no tail either, and `vault.db` does not say that it was open.

**Tried.** Nothing yet. Marking it would take another transaction at each start.

**Test.** `TestACopyOfAnOpenFolderWithoutItsTailSaysSo`.
