# While a hole is open, two devices with one head show different records

State: open

**Found by** the simulator (`--tangles` 40124), in the sweeps for [erasing too early](S1-after-erasing-too-early.md).

**How it shows.** A removed device replaces v1 with v3. A gets that only in a snapshot, replaces it with v6, and erases. Once the removal is known, the edit with v3 is a hole.
A shows v1 and v6 in conflict, and N2 shows v6 alone, which is right. No value is lost.

**Cause,** by a reading of the trace and the code. v3 is the only link from v6 to v1. Each device salvages from its own unusable bases, and only live values. N2 has a snapshot in which v3 is live, and so gets the link.
In A's, v3 is already replaced.

**Tried.** Salvaging replaced values too, as links, cured nothing, and ended a live value in `--tangles` 40179.

**A fix, not tried.** Have devices with the same holes salvage from the same snapshots. They would have to keep and fetch spoilt snapshots that they have not erased to.

**Test.** `holes-salvaged-from-different-snapshots`, a known script.
