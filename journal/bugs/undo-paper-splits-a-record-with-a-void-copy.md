# `undo --paper` split a record whose purge had crossed an acceptance

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** The accepted field came back alone at the path, and the rest as `PATH (2)`.

**Cause.** The void copy was taken for a record of its own.

**Fix.** It is left out if its original comes back with the record.

**Test.** `TestAnAcceptanceThatCrossesAPurgeIsNotListed`.
