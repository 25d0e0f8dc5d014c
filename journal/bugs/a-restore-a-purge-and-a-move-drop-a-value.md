# A purge of the history and a move drop an old value

State: fixed

**Found by** `lab/edits`, twice in 349,000 scripts.

**How it showed.** A device saves two passwords and passes them to a second. It purges the history, and both then follow a move that saw none of it. One device accepts both held passwords while another discards them. The older was then missing from the history, though an acceptance beats a discard.

**Cause.** The purger can bring only the newer value, and the second follower brings the older. If the record's history had been purged before, a follower brings as a reserve each old value that nothing held replaces. It looked for that only among what it brought itself. A discard erases a reserve, whoever has accepted it.

**Fix** (`bringPast` in `records/moving/held.go`). It also looks at what earlier followers have brought.

**A wrong guess.** Both samples restored an old value, so the first mend blamed two writes of one value, and had `purge --history` wait for such a save. That ended the samples and not the loss: with a plain save in place of the restore, the script failed again. That wait is gone.
It had a fault of its own: it saw erased values, so the same purge was refused before a checkpoint and allowed after it (`a checkpoint changes no wait`).

**Test.** Three scripts in `lab/edits/testdata/mended.txt`, named `two followers bring one line of values`. Each failed without the fix and the wait; the one with plain saves needs no restore to wait for.
