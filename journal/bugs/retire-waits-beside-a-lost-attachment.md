# `retire` never ended once an attachment had been given up

State: fixed

**Found by** a model tester.

**How it showed.** Two devices were in step, and both lacked an attachment that the owner had removed. The heir never signed, and said that it lacked something of the leaver's.

**Cause.** The leaver ignored a gap that the heir counted.

**Fix.** The request lists what the leaver lacks, and the heir [compares that with its own inventory](../one-inventory.md). If such a chunk reaches the leaver later, it asks again, or erases only once a peer has said that it lacks none.

**Cost.** A request grows by 8 bytes for each missing chunk, up to 4,096.

**Test.** `TestNoStepDestroysTheLastCopyOfAChunk`. If the heir ignores the list, 34 of its 150 seeds fail.

**What is left.** A request of 0.8.0 lists nothing, so beside a lost attachment no heir signs it. Such a leaver must be upgraded, and ask again.
