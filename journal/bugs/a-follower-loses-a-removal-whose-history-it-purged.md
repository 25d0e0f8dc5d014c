# A follower lost the removal of a field whose history it had purged

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** After the move the purged secret was current again, even once all that was held had been accepted.

**Cause.** The purge had ended the removal, so nothing was left to bring.

**Fix.** It is read from the stored edits, and held.

**Test.** `TestAFollowerBringsARemovalWhoseHistoryItPurged`.
