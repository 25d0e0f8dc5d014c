# `attach` checked its limit last

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A file of 101 MiB was refused only after the passphrase had been given and 100 MiB written. On a small disk, the error was of space.

**Cause.** Only the library counted, as it read.

**Fix.** The command first looks at the file's size.

**Test.** `attach_too_large.txt`, which failed before.

**Cost.** None.
