# A locked device believed a removed thief's move

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A thief replaced the paper key, a locked NAS heard of it, and the owner then removed the thief. The NAS went on telling the owner to follow, and its backups exited 7.

**Cause.** It stored only who had said so, and could not tell that the removal had made that edit a held one.

**Fix.** It stores the edits that tell of a move or take one back, and goes by the last that is not held.

**Test.** `locked_hears_of_a_move.txt`.

**Cost.** Up to 64 references in the stored state.
