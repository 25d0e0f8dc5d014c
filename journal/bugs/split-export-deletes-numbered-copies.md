# A split export deleted the owner's numbered copies

State: fixed

**Found by** a model tester, who was trying an earlier fix.

**How it showed.** A script kept older exports as `vault.2.json` and so on. `export vault.json --split --force` deleted them, and exited 0. No release had this.

**Cause.** Any file with a further number was taken for an earlier export's part.

**Fix.** Such a file is named in a warning and kept. A name is no evidence, and parts do not say which export they are of.

**Test.** The transcript `failed_writes.txt`, which had required the removal.

**Cost.** The owner removes a part that is left over.
