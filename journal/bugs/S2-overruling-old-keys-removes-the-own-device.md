# The paper key's removal of earlier keys removed the device that ran it

State: fixed

**Found by** a model tester (the fixes to removals). It came with [carrying a removal over to a recovery](S2-removal-misses-a-recovery.md); 49c67af does not have it.

**How it showed.** A laptop that had been removed ran `renew` and then `recover --keep-others`, and was paired. `devices remove OLD-ID --paper` there removed the laptop itself.

**Cause.** The overruling copies the first removal's cut, with today's time. It added only the target's direct recoveries to that cut, so it seemed to have missed one that followed a renewal.

**Fix.** It adds every later recovery of the folder that the first removal left alone, and a cut that lists a recovery has not missed it. Listing the renewal instead would have made that one count.

**Test.** `TestOverrulingEarlierKeysSparesARecoveryAfterARenewal`. A removal [now reaches such a recovery](S2-a-recovery-outlives-a-removal-by-its-clock.md), so the test has a copy's renewal for the first removal.

**Cost.** One hash in the cut for each such recovery.
