# A git that began on a full disk put the old token back

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** The owner replaced a token while git ran. Git then stored the old one in a record of its own, which came first.

**Cause.** The helper could not note what it had given out, and took the echo for a new login.

**Fix.** A password that the owner has replaced in their own record is saved only if git had asked for one, or the new one has been refused. (A first form went only by the notes' one flag for the address, which a model tester cleared with a second git.) A record that was removed in such a moment leaves no such trace, and git's copy of it is still saved.

**Test.** `git_without_notes.txt`, which failed before. It removes the notes in place of filling the disk.

**Cost.** None.
