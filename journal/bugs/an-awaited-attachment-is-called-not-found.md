# An awaited attachment was called not found

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** `attachment get` exited 6 for a file whose pieces had not come, and advised a search.

**Cause.** The table of exit codes had no row for `ErrIncomplete`, which is an `ErrNotFound` too.

**Fix.** It exits 7, and advises a sync.

**Test.** `backup_incomplete.txt`.

**Cost.** None.
