# What some fixes left open, and no test shows yet

State: open

**Found by** readings of those fixes. Nobody has reproduced these. Each link has the cause.

| How it would show | Recorded in |
|---|---|
| A later seal of version 1 that also has new edits takes values that were purged with `--now` to the attic | [L5](L5-final-bytes-reach-the-attic.md) |
