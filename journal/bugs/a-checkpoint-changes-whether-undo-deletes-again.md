# A checkpoint changes whether undo deletes a record again

State: open

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on the merge and its snapshots. Three tries on whole replicas did not show it.

**How it shows.** An edit crosses a delete. Undoing the edit puts the record in the trash, but after a checkpoint it leaves a conflict on `@state`. Nothing is lost.

**Cause.** A snapshot forgets the marks of plain edits, and undo takes a state that it does not know for one that keeps the record.

**What was tried.** No fix was built. Snapshots would have to keep every mark.

**Tests.** `TestKnownBugs` in `lab/edits`, expected to fail.
