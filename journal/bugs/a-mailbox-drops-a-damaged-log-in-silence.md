# A mailbox dropped the end of a damaged log in silence

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** One bit rotted in a stopped mailbox's log. It restarted without the later deposits, and a reader's `sync` exited 0 with an old password.

**Cause.** Pebble takes damage near the end of its last log for a write that a crash has torn.

**Fix.** After each commit the mailbox writes its sequence number to `boxes/WATERMARK`, with no flush. A store that opens below that number is set aside as damaged.

**Not taken.** Searching the log for sound records after the damage. That needs Pebble's format, and misses damage to the last write.

**Left.** After a power cut the file may be some seconds old. Rot in just those last writes, before the next start, is not noticed.

**Test.** `TestDamageToTheLogIsNoticedIfItCostsADeposit`: three of its cases failed before. `FuzzWatermark`.

**Cost.** One write of 16 bytes for each commit, which was not timed. Earlier releases ignore the file. If one of them replaces the store, this release may replace it once more.
