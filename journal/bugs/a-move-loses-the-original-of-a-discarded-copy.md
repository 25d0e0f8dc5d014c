# A move turns the discard of a salvaged copy into the loss of its original

State: fixed

**Found by** a model tester, on the real programs.

**How it shows.** A damaged device renews without syncing, discards its held copies of a peer's records, and moves to a new paper key before it syncs. The healthy peer follows, and its record is gone for good. Release 0.6.0 refused such a folder.

**Cause.** The copy has its original's ID, and the move gave a ticket for each write that was discarded.

**Fix.** Tickets stand [only for what the new vault has taken](../what-a-follower-brings.md). The follower's record is held.

**Cost.** A discard that a follower missed must be repeated.

**Test.** `TestAFollowerBringsTheOriginalOfADiscardedCopy`, which failed before.
