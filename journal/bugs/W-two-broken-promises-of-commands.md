# A missing passphrase file exited 1, and `export` did not name a loss

State: fixed

**Found by** a model tester (earlier leads).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A `KEYSTEAD_PASSPHRASE_FILE` that could not be read gave exit code 1. The manual has 3 for a passphrase that cannot be had | the error had no code of its own | it has 3. At `init`, `join` and `recover` the file holds a new passphrase, and the code stays 1 | the transcript `passphrase` |
| KeePassXC drops a byte order mark that begins a value, and `export` did not say so | nobody knew | `export` names the record first. Only an import or the library can store such a value, since `set` drops the mark | `TestLossesAreNamed` |

**Not changed.** The tester also saw KeePassXC respell `tags` when it saves. That has no warning.

**Cost.** A script that took 1 for a missing passphrase file now gets 3.
