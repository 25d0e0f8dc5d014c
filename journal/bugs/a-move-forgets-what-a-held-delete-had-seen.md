# A move forgets what a held delete had seen

State: fixed

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it showed.** An edit crosses a purge. A delete that had seen the edit is held, and is accepted after a move to a new paper key. The record stays, with a conflict on `@state`.
The other way round, one follower resolves such a conflict as kept, and another deletes the record unseen. Accepting both puts it in the trash, with no conflict. Nothing is lost.

**Cause.** A follower names a record that has no path by a made-up mark of an edit, which was accepted with the delete and beat it. And choosing `kept` wrote a mere mark, which is never offered as held.

**Fix.** The made-up mark is flagged, and not accepted. Choosing `kept` writes a restore.

**Tests.** `TestCarriedWrites` in `lab/edits`.
