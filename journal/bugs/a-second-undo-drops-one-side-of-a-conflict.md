# A second undo drops one side of a conflict

State: fixed

**Found by** tracing the one script in a million for which `lab/edits` reported a revived password.

**How it showed.** Two devices each save a password twice before they sync. The owner undoes the second save of one, and then that of the other. The two first saves should now be in conflict. One was current, and the other only in the history.

**Cause.** An undo puts back a conflict by writing each side anew, in place of all the present ones. So each new side descends from the other's old writes, and the second undo took those for replaced.

**Fix** (`records/undo/putback.go`). A side that was put back beside one that is being undone counts as the write that it repeats.

**The revived password was none.** The model had the same fault, and so had agreed with the product. In the reported script a purge of the history had erased one side, so the product took no wrong turn there, and only the model did.
The two passwords that came back had been saved anew by an undo that the purge had not seen, and the owner then undid the save that had replaced them.

**Test.** Two scripts in `lab/edits/testdata/mended.txt`, named `an undo's two sides have not replaced each other`. With the model corrected, the short one failed on the old product. [The change to the model](../changed-tests.md#the-model-keeps-an-undos-sides-apart).
