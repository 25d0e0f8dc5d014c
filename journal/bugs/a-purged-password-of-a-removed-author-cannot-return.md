# A purged old password cannot be brought back if its author is then removed

State: open

**Found by** a model tester, on the real programs.

**How it shows.** One device saves two passwords, a second purges the history, and a third that lacks all that removes the first. The earlier password is not held, and `undo --paper` finds nothing.

**Cause,** by reading. With its successor held the write is alive, so it is hidden as purged but does not count as erased. No fix was tried.

**Test.** `TestAPurgedPasswordOfARemovedAuthorCanReturn`.
