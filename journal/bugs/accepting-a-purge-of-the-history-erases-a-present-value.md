# Accepting a purge of the history erased a present value

State: fixed

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it showed.** A device removed a password, purged the history and was removed. The owner accepted the purge and not the removal. The password was gone, from the history too.

**Cause.** The purge ends the removal, to erase the field's name. A held write that dies takes with it what it would have replaced.

**Fix.** Such an acceptance is refused, unless an edit that replaces the value is accepted with it. An owner who wants only the purge must discard it, and purge the history himself.

**Tests.** `TestAcceptingAPurgeOfTheHistoryErasesNoPresentValue`, in `lab/edits`.

**Since then** a held purge [is never accepted](../refusing-crossings.md), and the code of this fix is gone.
