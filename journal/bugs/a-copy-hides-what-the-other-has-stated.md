# `sync` exited 0 while a copy's edits were known to be on their way

State: fixed

**Found by** a model tester, on the real programs, with [copies that take turns](copies-that-take-turns-never-settle.md).

**How it showed.** A folder's copy saves several quotas of edits. It, the original and two peers then run `sync` in turn. A peer exited 0 in 10 of 13 rounds, with up to 114 records missing.

**Cause.** A device kept only the statement with the highest counter under each key. The original's then replaced the copy's, which was the only sign of those edits.
And the original did keep its copy's statement, but `sync` did not look at that.

**Fix.** A device remembers a peer's own tips from every signed statement, whether or not that counts, until it holds them. Meanwhile that peer is not shown as in step, and `sync` fails. So does that of a folder whose copy has stated more.
On the real programs the peer now exits 0 early in one round of the 13, the first, in which it has seen no sign. That [stays open](copies-that-take-turns-never-settle.md).

**Price.** A restore can lose for good an edit that a peer had heard of and not received. That peer's `sync` then exits 7 for seven days, or until the restored device runs `renew`, as its alarm and the error say.

**Test.** Both cases of `TestSyncFailsWhileACopysEditsAreOnTheirWay` failed before.
