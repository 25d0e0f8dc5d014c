# A purge accepted after a move erases an old value that it never saw

State: fixed

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it shows.** Two devices resolve a conflict. One changes the password twice, while the other purges the record and is removed. After a move to a new paper key, the owner accepts the purge. The first of the two passwords is gone from the history.

**Cause.** A move puts each field's old values in one line, so concurrent ones become ancestors, and a purge erases the ancestors of what it names.

**Fix.** A purge does not follow the parents of a moved change. It names all that its device has, so it erases less only on a device that has just part of the move.

**Tests.** `TestAPurgeAcceptedAfterAMoveSparesAnUnseenOldValue`, in `lab/edits`.

**Since then** a held purge [is never accepted](../refusing-crossings.md), and the code of this fix is gone.
