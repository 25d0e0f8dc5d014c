# Once any peer had answered, `sync` needed no mailbox

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A NAS nearby answered at once, and `--timeout` ended the wait for three slow mailboxes. `sync` exited 0 without a password that was in all three.

**Cause.** `reached` was true for the whole vault once one peer had answered.

**Fix.** Each peer is judged by itself: see [the rule](../what-sync-claims.md).

**Test.** `TestOnePeersAnswerExcusesNoMailbox`, `TestNoSyncSucceedsWithoutAnEditThatWasCalledLeft`.

**Cost.** With no way to the mailboxes, `sync` exits 7 unless every device that is not stale answers.
