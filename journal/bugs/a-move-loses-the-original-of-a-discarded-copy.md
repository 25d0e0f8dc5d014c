# A move turns the discard of a salvaged copy into the loss of its original

State: open

**Found by** a model tester, on the real programs.

**How it shows.** A damaged device renews without syncing, discards its held copies of a peer's records, and moves to a new paper key before it syncs. The healthy peer follows, and its record is gone for good. Release 0.6.0 refused such a folder.

**Cause,** by a reading. The copy has its original's ID, so `noteSettled` tells the follower that this write is settled.

**Fix.** None was tried. One idea: note no discard of such a copy.

**Test.** None yet.
