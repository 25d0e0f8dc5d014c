# `sync` said that no mailbox had answered, and had asked none

State: fixed

**Found by** the project's own transcript `direct.txt`, which failed once in a full run on a very busy machine. With 40 copies on two cores it failed 55 times in 160.

**How it showed.** A peer deposits and goes offline. A `sync` through the running daemon, a moment later, exited 7 with "no mailbox and no other device answered". Every mailbox was connected and sound.

**Cause.** A mailbox's notice plans a read, which is dropped if the same news has come by another way. A new round moved that read forward and left it marked as the notice's, so the round's own read was dropped with it.
49c67af has the same lines.

**Wrong guess.** A dial that had timed out in a stall. A dump of the links at the verdict showed all three open, with no request since before the round.

**Fix.** A read that a round owes is never a notice's.

**Test.** `TestARoundReadsAMailboxWhoseNoticeIsExplained` failed before. Its first two forms passed without the fix, since the edit that explained the notice called for a read of its own. With 30 copies on two cores the transcript then passed 90 times of 90.

**Cost.** At most one more read of each mailbox in such a round.
