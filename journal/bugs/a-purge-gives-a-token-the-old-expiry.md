# After `purge --history`, a new token took the old one's expiry

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Git was given no password, though the record had a valid one.

**Cause.** An expiry counted as another token's only if that token was in the history.

**Fix.** Git's mark, which is saved with every token and outlasts the purge, shows that too.

**Test.** `git_purged_expiry.txt`, which failed before.

**Cost.** None.
