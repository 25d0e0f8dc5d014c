# `--json` put plain text in a `.kdbx` file

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** `export vault.kdbx --json` wrote every password unencrypted, under a name that promises otherwise.

**Cause.** The global flag outranked the file's name.

**Fix.** The name comes first, and `.kdbx` takes no other `--format`.

**Test.** `wrong_output.txt`.

**Cost.** None.
