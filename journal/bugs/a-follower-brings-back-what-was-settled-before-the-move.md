# A follower brings back what was settled before the move

State: open

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it shows.** A device purges a record, or accepts or discards a held value, and moves to a new paper key before another has heard of that. The other follows, and the values are held in the new vault, even after `purge --now`.
None is current unless it is accepted. A value that is thus accepted again conflicts with its successor. Syncing all devices before the move avoids it.

**Cause.** The new vault has a ticket for each change that it took, and none for those that were gone.

**What was tried.** No fix was built. After a checkpoint the first device no longer knows the purged changes, so the move would have to note which edits it had. A ticket is for a whole change, so one for a partly accepted change would lose its other values.

**Tests.** `TestKnownBugs` in `lab/edits`, expected to fail.
