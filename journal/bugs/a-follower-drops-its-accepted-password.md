# A follower dropped a password that it had accepted

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** The first device discarded a held password while the follower accepted it. After the move it was nowhere.

**Cause.** A regression of the [fix for what was settled](a-follower-brings-back-what-was-settled-before-the-move.md). I had let the model decide, which took the discard as final.

**Fix.** Discards have a ticket of their own, which does not cover an acceptance. The model now wants that value held.

**Test.** `TestAFollowerBringsWhatItAcceptedAndTheMoverDiscarded`.

**Later.** Discards [no longer have any ticket](../what-a-follower-brings.md). The test stays.
