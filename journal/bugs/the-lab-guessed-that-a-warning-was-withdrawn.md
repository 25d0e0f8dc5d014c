# The lab guessed that a warning of a silent peer had been withdrawn

State: fixed

**Found by** a workload with jumps of the clocks by years, which reported 2 to 6 missing `stale` warnings in a run.

**How it showed.** Three devices had flagged a peer. After a jump it came online for one second, and left. After two more jumps, none of them raised a new finding about it.

**Cause.** The product was right. A warning ends only when the peer echoes a recent statement, and one that stands is not raised again. The checker took any exchange near such a visit for a withdrawal.
In the simulator, a visit of a second withdraws the warning over a round trip of 150 ms, and not over one of 300 ms. In both, a warning stands after the next jumps, in 20 seeds of 20.

**Fix.** The lab records each withdrawal, and the checker demands a warning since the last. A claim to be current with the peer counts as one too, so a device cannot pass by never withdrawing.

**Tests.** The scenarios `stale-after-a-short-visit` and `stale-again-after-a-short-visit`, and two stories in the checker's tests. The story "a warning that stands since the peer could echo nothing recent" tested the guess, and is gone.

**Not shown.** The first workload was not run again. A small one, of 150 devices and four jumps, had no violation with either checker.
