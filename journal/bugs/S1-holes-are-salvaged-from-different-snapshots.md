# While a hole is open, two devices with one head show different records

State: fixed

**Found by** the simulator (`--tangles` 40124), in the sweeps for [erasing too early](S1-after-erasing-too-early.md).

**How it showed.** A removed device replaces v1 with v3. A gets that only in a snapshot, replaces it with v6, and erases. Once the removal is known, the edit with v3 is a hole.
A shows v1 and v6 in conflict, and N2 shows v6 alone, which is right. No value is lost.

**Cause,** by a reading of the trace and the code. v3 is the only link from v6 to v1. Each device salvages from its own unusable bases, and only live values. N2 has a snapshot in which v3 is live, and so gets the link.
In A's, v3 is already replaced.

**Tried.** Salvaging replaced values too, as links, cured nothing, and ended a live value in `--tangles` 40179.

**Fix.** An old value of a snapshot is salvaged too, but only if an edit that the device has names it. It dies at once and passes the blow on, as it does on a device where it was live.
That alone still failed 25 of 60 seeds: the passwords agreed, but a snapshot leaves out the mark that the record exists, which nearly every edit writes, so the older mark stayed alive on one device.
That blow is passed on by itself, and only to a mark that says nothing else and is dead in the snapshot.

**Not tried.** Having devices with the same holes salvage from the same snapshots. They would have to keep and fetch spoilt snapshots that they have not erased to.

**Test.** The scenario `holes-salvaged-from-different-snapshots`, which failed 7 of 20 seeds.

**Cost.** One more pass over each unusable snapshot while there are holes. Not measured.
