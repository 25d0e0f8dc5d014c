# A purged old password returned as held

State: fixed

**Found by** a model tester, on the real programs. It was in no release.

**How it showed.** A device saved two passwords, and another purged the history. A third, which lacked both, removed the first. `held --reveal` listed the purged one, and `held accept --all` put it in every history.

**Cause.** The purge's list counted only for dead writes. A held write kills nothing, so the old password was live again.

**Fix.** A held write that the list erases is not offered. It dies, and is erased, when its successor is accepted.

**Cost.** If the successor is discarded, both stay stored like any discarded value, until the next purge. Killing it sooner would change the digest that 0.6.0 checks.

**Tests.** `TestAPurgedOldPasswordIsNotHeldWhenItsAuthorIsRemoved`.
