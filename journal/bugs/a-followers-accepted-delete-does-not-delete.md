# A follower's accepted delete did not delete

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** After a move, a delete that only a follower had was held. Accepting it left the record listed, in conflict, if the follower had written a checkpoint.

**Cause.** Its snapshot had forgotten the state that the delete replaced, so the held delete got no parent.

**Fix.** The parent's counterpart is looked for also where the write is forgotten.

**Tests.** `TestAFollowersDeleteAppliesOnceAcceptedAlsoAfterACheckpoint`.
