# One purged history blocked the undo of a whole folder

State: open

**Found by** a model tester, on the real programs.

**How it showed.** After `purge --history` of one record, the move of its folder could be undone for none of the others.

**Cause.** One missing earlier value failed the whole undo, so `undo --device` skipped the whole edit.

**What was tried.** Letting the edit stand in that record alone was drafted, but not tested. `mv` puts the folder back.

**Tests.** `TestOnePurgedHistoryDoesNotStopTheUndoOfAFolder`, expected to fail.
