# The simulator fails a folder of version 1 that is paired again without ever being started

State: open

**Found by** the simulator (`--upgrades`), after [old folders came to hand over their seals](W6-old-folder-paired-again-is-held.md).

**How it shows.** The check `authentic` fails: a device stores a seal that its author never had on disk.

**Cause.** The seal is signed in memory, and first stored by the new identity in the same folder. By a reading the product is right, and `identify` in `lab/sim/model.go` is wrong. That is not confirmed.

**Tried.** Nothing yet. Changing a check needs a second reading.

**Test.** `lab/sim/known/seal-stored-only-by-heir.txt`.
