# A purge that a folder had erased was dropped when it was paired again

State: fixed

Case: `S3-rejoin-drops-erased-purge` (a model tester, core).

**How it showed.** A vault was recovered from a backup made before a purge. The phone, which had erased that purge, was paired again. The record was back on both, and nothing said so.

**Cause.** Only what is alive in the old store's snapshots became leftovers. An erased purge shows only as an absence.

**Fix.** The estate notes the tips that those snapshots stood for. The hand-over writes a held purge for each record of the vault whose present values are all under those tips, and which the snapshots lacked
by ID and by path. It is held whoever made it, since no signature says who did. A tip that the vault lacks was compared by number, [which was wrong](S3-pairing-again-invents-a-purge.md). Reads of that record warn until the owner accepts or discards it.

[A later fix](S3-pairing-again-drops-the-purge-of-an-old-record.md) extends this to records of format 1, and to snapshots with holes or given-up edits.

**Test.** `TestAPurgeThatAFolderHadErasedIsHeldWhenItIsPairedAgain`.

**Cost.** The estate has a new local field. The hand-over merges the old snapshots' values once more (not measured).
