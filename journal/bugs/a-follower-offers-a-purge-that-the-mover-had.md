# A follower offered a purge that the first device had applied

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A long-synced discard, or 0.6.0's `purge --history`, came back as a held purge. Accepting it erased the present password.

**Cause.** A regression of the [fix for what was settled](a-follower-brings-back-what-was-settled-before-the-move.md). The first device had erased the purge, so it had no ticket, and a value that outlived it was taken for its original.

**Fix.** The move notes how far each author's edits were erased. A follower brings only later purges, and no discard or purge by a clock.

**Test.** `TestAFollowerBringsNoPurgeThatTheMoverHasErased`.
