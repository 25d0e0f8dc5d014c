# What some fixes left open, and no test shows yet

State: open

**Found by** readings of those fixes. Nobody has reproduced these. Each link has the cause.

| How it would show | Recorded in |
|---|---|
| A replaced value of a suspect snapshot returns as held, once it has left the history | [S3](S3-purged-old-value-returns-held.md) |
| A locked device does not warn of an edit by 49c67af whose key has not arrived | [L2](L2-key-ahead-of-its-history.md) |
| A later seal of version 1 that also has new edits takes values that were purged with `--now` to the attic | [L5](L5-final-bytes-reach-the-attic.md) |
