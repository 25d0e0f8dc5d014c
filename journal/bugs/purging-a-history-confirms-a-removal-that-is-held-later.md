# Purging a history confirms a removal that is held later

State: fixed

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it showed.** One device removes a password. A second gets that, and purges the history. A third, which has neither, removes the first device.
The removal of the password should be held, and the password be current. It is gone, and nothing is held. The purge had seen it, as an old value.

**Cause.** The purge ends the removal, to erase the field's name. A held write that dies takes with it what it would have replaced.

**Fix.** The purge ends a removal only if its own device made it, or all have agreed on it. Any other it only takes off the lists.

**Not chosen.** Letting a dead held removal spare its value: 0.6.0 would dispute such a checkpoint.

**Cost.** The name of such a field, but no value of it, stays in the encrypted snapshots until the next purge.

**Tests.** `TestCarriedWrites` in `lab/edits`.
