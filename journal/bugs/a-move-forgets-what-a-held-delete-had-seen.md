# A move forgets what a held delete had seen

State: open

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it shows.** An edit crosses a purge. A delete that had seen the edit is held, and is accepted after a move to a new paper key. The record stays, with a conflict on `@state`.
The other way round, one follower resolves such a conflict as kept, and another deletes the record unseen. Accepting both puts it in the trash, with no conflict. Nothing is lost.

**Cause.** Not traced.

**What was tried.** No fix was built.

**Tests.** `TestKnownBugs` in `lab/edits`, expected to fail.
