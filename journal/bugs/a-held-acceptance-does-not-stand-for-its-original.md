# A held acceptance does not stand for its original

State: open

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it shows.** Two devices accept one held password, and one of them is removed before its remover has heard of that. So the password is held again. If one device accepts it while another changes it, the two conflict. Nothing is lost.

**Cause.** An acceptance names only the write that it repeats. If that is an acceptance too, nothing leads on to the first write, and a checkpoint may have forgotten the one between.

**What was tried.** No fix was built.

**Tests.** `TestKnownBugs` in `lab/edits`, expected to fail.
