# A second follower brought back what the first had purged

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** If the first follower's purge was accepted before the second followed, the purged password was held again.

**Cause.** Only a purge that was still held told which changes it had seen.

**Fix.** Accepting it lists those that the new vault lacks, and no follower brings them.

**Test.** `TestASecondFollowerHoldsWhatARepeatedPurgeHadNotSeen`.

**Since then** a held purge [is never accepted](../refusing-crossings.md), and the code of this fix is gone.
