# Purging a history confirms a removal that is held later

State: open

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it shows.** One device removes a password. A second gets that, and purges the history. A third, which has neither, removes the first device.
The removal of the password should be held, and the password be current. It is gone, and nothing is held. The purge had seen it, as an old value.

**Cause.** The purge ends the removal, to erase the field's name. A held write that dies takes with it what it would have replaced.

**What was tried.** No fix was built. Leaving the removal in place would leave the field's name in snapshots.

**Tests.** `TestKnownBugs` in `lab/edits`, expected to fail.
