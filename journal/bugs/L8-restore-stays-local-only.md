# A restore stayed local-only

State: fixed

**Found by** a model tester (the fixes to the record commands): `restore-stays-local-only`. No release had it.

**How it showed.** A record with a lost attachment was deleted and restored. Every device had the restore, but its author called it local-only, and `sync` exited 4.

**Cause.** A restore wrote each value again, as a spare. The spare of an attachment named chunks that its author never had, and a revision is not synced without its chunks.

**Fix.** Spares were [taken out](L8-emptied-trash-wipes-a-restored-record.md), and a restore repeats no value.

**Test.** `TestRestoringNamesNoChunks`, which failed with spares.

**Cost.** The bug that spares had fixed is open again.
