# A revoked token went on working

State: fixed

**Found by** a model tester.

**How it showed.** A new token file was ignored while the deny file was missing or mistyped, or if it had the old one's size and date. `both` also left the revoked token in `servers.json`.

**Cause.** The two files were taken together or not at all, and a change was judged by size, date and mode.

**Fix.** Each file is followed by itself, and by its contents. `both` rewrites its list, unless the operator has changed it.

**Test.** `TestEachAccessFileIsFollowedByItselfAndByItsContents`, `TestBothListsItsServersAndFollowsItsTokens`.

**Cost.** Each file is read every second.
