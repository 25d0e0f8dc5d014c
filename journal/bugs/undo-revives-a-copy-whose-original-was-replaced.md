# Undo revives a copy whose original was replaced

State: fixed

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it showed.** A held password is discarded. One device then purges the history and changes the password, while another removes it. Undoing the change should leave it removed, but shows the old password, in conflict with the removal.

**Cause.** By a reading: the purge wrote the present value again, and undo does not take the removal of the original for a removal of that copy.

**Fix.** Undo leaves out an earlier value if another has replaced its first write.

**Tests.** `TestCarriedWrites` in `lab/edits`.
