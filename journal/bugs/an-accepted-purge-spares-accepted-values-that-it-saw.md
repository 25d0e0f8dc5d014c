# An accepted purge spares accepted values that it saw

State: fixed

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it showed.** A device changes a password twice, purges the history and is removed. The owner accepts everything. The first of the two stays in the history, until he purges that again.

**Cause.** The purge names the held writes, and not their acceptances.

**Fix.** A copy of a value that a purge has erased is void. See [the decision](../copies-share-their-originals-fate.md).

**Tests.** `TestCarriedWrites` in `lab/edits`.

**Since then** a held purge [is never accepted](../refusing-crossings.md), and the code of this fix is gone.
