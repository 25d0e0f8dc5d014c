# On a removed device git was given a refused token for ever

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Git exited 128 each time, and never prompted.

**Cause.** A refusal was kept only by an edit, which that device cannot make.

**Fix.** A refusal that the vault does not take is kept in `git.notes`, with a warning.

**Test.** `git_removed.txt`.
