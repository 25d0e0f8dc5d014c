# One purged history blocked the undo of a whole folder

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** After `purge --history` of one record, the move of its folder could be undone for none of the others.

**Cause.** One missing earlier value failed the whole undo, so `undo --device` skipped the whole edit.

**Fix.** The edit stands in that record alone, and `undo` names it. The undo fails only if nothing else is left to do.

**Tests.** `TestOnePurgedHistoryDoesNotStopTheUndoOfAFolder` and the transcript `undo_purged_history`.
