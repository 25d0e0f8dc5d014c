# A checkpoint changes whether undo deletes a record again

State: fixed

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on the merge and its snapshots. Three tries on whole replicas did not show it.

**How it showed.** An edit crosses a delete. Undoing the edit puts the record in the trash, but after a checkpoint it leaves a conflict on `@state`. Nothing is lost.

**Cause.** A snapshot forgets the marks of plain edits, and undo takes a state that it does not know for one that keeps the record.

**Fix.** Snapshots keep the marks. Those of 0.6.0 still do not, and then the conflict is left as before.

**Cost.** Each old edit takes 5 bytes more in a snapshot, and the length of its record's path.

**Tests.** `TestCarriedWrites` in `lab/edits`.
