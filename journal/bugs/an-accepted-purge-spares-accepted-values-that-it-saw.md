# An accepted purge spares accepted values that it saw

State: open

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it shows.** A device changes a password twice, purges the history and is removed. The owner accepts everything. The first of the two stays in the history, until he purges that again.

**Cause.** The purge names the held writes, and not their acceptances.

**What was tried.** No fix was built.

**Tests.** `TestKnownBugs` in `lab/edits`, expected to fail.
