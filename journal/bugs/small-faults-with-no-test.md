# Small faults that have no test yet

State: open

**Found by** models, most by a reading of the code while they fixed its neighbours. No fix was tried.

| How it shows | What a test needs |
|---|---|
| `sync` can pass its `--timeout`: beside a stopped daemon, by up to 3 s beside a hung push service, or by a large vault's merge | A measured time |
| A second `--clip` of one password is cleared by the first one's timer | A hold on a detached process's timer |
| A move made by 0.6.0 is known to a locked device only after its next unlock, so its backups until then do not warn | A stored folder |
| If a file that 0.6.0 imported is imported again, an entry whose path or custom field is now read differently is added again | A stored folder |
| A full disk quota, which free space does not show, ends a mailbox's start | A file system with quotas |
