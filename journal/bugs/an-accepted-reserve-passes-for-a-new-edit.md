# An accepted reserve passes for a new edit

State: fixed

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it showed.** A restore from the trash crosses a purge, so the password is held. Two devices accept it, and one then changes it. The old password conflicts with the new one. Nothing is lost.

**Cause.** Accepting a reserve wrote a plain value, which named no original.

**Fix.** It writes an acceptance that names the reserve.

**Tests.** `TestCarriedWrites` in `lab/edits`.

**Since then** [a reserve only joins the history](../reserves-only-join-the-history.md), and no such acceptance is written.
