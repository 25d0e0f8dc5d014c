# The simulator failed a folder of version 1 that was paired again without ever being started

State: fixed

**Found by** the simulator (`--upgrades`), after [old folders came to hand over their seals](W6-old-folder-paired-again-is-held.md). It was 4 of 5 failures in 1,000 seeds.

**How it showed.** The check `authentic` failed: a device stored a seal that its author never had on disk.

**Cause.** The model. `Join` opens the old store and writes nothing to it, so the seal is signed in memory, by that store's own key. It is durable as a leftover of the new store, in the same folder, before anything is sent.
If the old store is opened again it signs another first seal, which raises no alarm.

**Fix.** When the simulator pairs a folder that is still of version 1, it tells the model of the seals that opening it has just signed.

**Changed tests.** `identify` is unchanged, and any other revision that first appears away from its author still fails. The replay now takes such a seal to stand for all that the old disk held, as it does for any other.

**Test.** `upgrade-rejoin-before-any-start` failed 13 of its 20 seeds.
