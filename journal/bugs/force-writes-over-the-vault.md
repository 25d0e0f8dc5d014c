# `--force` wrote over the store

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** `export` or `backup` to the folder's own `vault.db` destroyed the vault.

**Cause.** Nothing compared the output with the store's files.

**Fix.** Every command that writes a file refuses those names in any device's folder.

**Test.** `wrong_output.txt`.

**Cost.** None.
