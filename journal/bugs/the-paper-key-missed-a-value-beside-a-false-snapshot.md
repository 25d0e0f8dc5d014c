# The paper key missed a value that a purge took beside a false snapshot

State: fixed

**Found by** the simulator: `--traitor statements,checkpoints`, seed 7201302.

**How it showed.** C's edit crosses B's purge of the record. B then signs a snapshot with other passwords, and purges again. `undo --paper` did not offer C's password, though the attic had it.

**Cause.** The search offered a record only if a purge had taken its last value. A false snapshot can keep that one, and let the purge take those before it.

**Fix** (`records/unpurge/search.go`). It offers a record if the purge took any value.

**Test.** The scenario `edit-beside-a-traitors-two-purges`. In an earlier study by a model it failed 37 seeds of 60 before, and none after.

**Cost.** The search looks at every write of a purged record, and not only its last. Not timed.
