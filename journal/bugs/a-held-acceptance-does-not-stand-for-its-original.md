# A held acceptance does not stand for its original

State: fixed

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it showed.** Two devices accept one held password, and one of them is removed before its remover has heard of that. So the password is held again. If one device accepts it while another changes it, the two conflict. Nothing is lost.

**Cause.** An acceptance names only the write that it repeats. If that is an acceptance too, nothing leads on to the first write, and a checkpoint may have forgotten the one between.

**Fix.** Copies are followed back to the first write, and a held acceptance is not listed beside its original. See [the decision](../copies-share-their-originals-fate.md).

**Tests.** `TestCarriedWrites` in `lab/edits`.
