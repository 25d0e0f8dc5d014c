# A value purged with `--now` can stay in the attic, inside a peer's snapshot

State: open

**Found by** a reading: the [fix of `purge --now`](L5-purge-now-ends-the-wrong-purges.md) names it as left.

**How it shows.** A device makes a purge final while it is away for over a week, and its peers erase history meanwhile. It then takes their snapshot, which still has the record, and later moves that to its attic.
`undo --paper` passes over the record, but for 30 days the paper key opens its bytes there. A later seal of version 1 that also has new edits can bring them likewise.

**Cause.** That snapshot or seal is the device's only copy of other edits, whose purges may yet be undone. A locked device cannot take it apart.

**Tried.** Nothing beyond that fix.

**Test.** `TestAFinalPurgeLeavesNoBytesInAPeersSnapshot`. The seal has none.
