# A purge accepted after a move erases an old value that it never saw

State: open

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it shows.** Two devices resolve a conflict. One changes the password twice, while the other purges the record and is removed. After a move to a new paper key, the owner accepts the purge. The first of the two passwords is gone from the history.

**Cause.** By a reading: a move puts each field's old values in one line, so concurrent ones become ancestors, and a purge erases the ancestors of what it names.

**What was tried.** No fix was built.

**Tests.** `TestKnownBugs` in `lab/edits`, expected to fail.
