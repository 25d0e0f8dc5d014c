# A move scrambled a history with a wrong date

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** After one edit under a fast clock and a move, an export had a version that never existed.

**Cause.** A regression of [ordering by date](a-busier-devices-edits-pass-for-the-newest.md). That went by parents, and a move links only the writes of one key.

**Fix.** Moved changes keep the order of their clocks.

**Test.** `TestAMoveKeepsTheOrderOfAHistoryWithAWrongDate`.
