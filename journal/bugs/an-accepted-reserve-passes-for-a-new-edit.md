# An accepted reserve passes for a new edit

State: open

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it shows.** A restore from the trash crosses a purge, so the password is held. Two devices accept it, and one then changes it. The old password conflicts with the new one. Nothing is lost.

**Cause.** By a reading: accepting a reserve writes a plain value, which names no original.

**What was tried.** No fix was built.

**Tests.** `TestKnownBugs` in `lab/edits`, expected to fail.
