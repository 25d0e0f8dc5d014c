# A move does not carry reserves as they are

State: fixed

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it showed.** A restore from the trash crosses a purge and its device's removal. Accepting it brings the values back, but after a move it brings nothing: they are not in the new vault.
And if a restore crosses `purge --history`, the old password is held. Accepting that puts it in the history, but after a move it makes it a side of a conflict.

**Cause.** A move writes each listed reserve as a plain held value, and leaves the others behind.

**Fix.** A move writes reserves as reserves, and notes that the history was purged. A follower brings them with their restore.

**Cost.** The new vault keeps the reserves of a restored record, as the old one did.

**Tests.** `TestCarriedWrites` in `lab/edits`.
