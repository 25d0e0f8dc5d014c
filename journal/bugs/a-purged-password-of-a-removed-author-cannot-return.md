# A purged old password cannot be brought back if its author is then removed

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** One device saves two passwords, a second purges the history, and a third that lacks all that removes the first. The earlier password is not held, and `undo --paper` finds nothing.

**Cause.** `undo --paper` brought back no held value, and took a purged one that was still stored for not lost.

**Fix.** It brings back, as old values, the held ones that a purge took, unless they had been discarded. That holds for a purge of the whole record too.

**Left.** A purged record whose creation is held does not come back.

**Tests.** `TestAPurgedPasswordOfARemovedAuthorCanReturn`. It had looked under the old path, where no fix could have put the value.
