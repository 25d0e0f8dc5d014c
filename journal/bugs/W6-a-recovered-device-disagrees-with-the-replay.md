# After two removals in a vault from version 1, a recovered device disagrees with the replay

State: fixed

**Found by** the simulator, on more seeds of the script for [a fault of its model](W6-the-model-misjudges-upgrades.md).

**How it showed.** A removes B, and is itself removed by a device that it had paired through another. B, which has heard only A for weeks, is recovered with the paper key. B then applies old edits, a purge among them,
that the model says should be held. The project's scenario fails so in 7 of 200 seeds, none of them among its first 20. The script as first found fails 4 of 200, and 33 of 200 on 49c67af.

**Cause.** The model was wrong, and no user saw this. The cut's tip is in A's seal. While that seal was a hole, the model followed the tip through it, and it did again once B could read it.
But between the seal's header and its chunks it did neither, and held the edits. The failing seeds are those in which the script ends in that moment.
B is right to apply them throughout: the cut covers them by their true ancestry, and B has the way from the tip in a checkpoint's summary.

**Changed tests.** `mergeOld` in `lab/sim/seals.go` treats a seal that cannot be read yet as it does one that is a hole. That still applies only edits that a checkpoint in use took as applied and that the cut truly covers, and it requires them to apply.
The known script, with `settle` added, then passed 300 of 300 seeds; it had failed 10. It was otherwise the scenario `upgrade-cut-tip-in-a-hole`, and is gone.

**Test.** `upgrade-cut-tip-in-a-seal-on-its-way` slows B's link and checks twice a second. It failed 10 of 20 seeds.

## A second fault of the model

`--upgrades` 7100111 pairs a folder again twice, before it has handed over. The stored vaults of version 1 were paired without a token, so that a device there looks like a renewal of its sponsor, which real pairings never do.
The model allowed for that in the first pairing and forgot it in the second. `barred` now carries the folder's earlier identities on while it has yet to hand over.
