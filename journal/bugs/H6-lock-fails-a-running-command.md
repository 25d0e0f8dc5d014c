# `lock` failed a command that had a passphrase to give

State: fixed

**Found by** a model tester (a record under load), as a lead: `get` and `attach` each once exited 3, "locked", although a passphrase file was set.

**Cause**, from a reading. An unlocked daemon lets a call in without asking for the passphrase. `lock` then dropped the keys under it. Auto-lock already let such calls finish.

**Fix.** `lock` refuses new calls at once, and waits up to 3 s for those that are running. Repeating the call with the passphrase would not do: it may have written, or read its input.
A call that is still running then, such as `attach` from a stalled pipe, fails as before. The owner has asked for the keys to go.

**Test.** `TestLockWaitsForARunningCallButNotForEver`. I did not repeat the race with real programs.

**Cost.** `lock` can take 3 s.
