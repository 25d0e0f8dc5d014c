# The owner was led to confirm a thief's removal

State: fixed

**Found by** a model's test of [erasing by agreement](../erasing-by-agreement.md) on the real programs. No release had it.

**How it showed.** A thief removed the laptop. On the NAS, each of these then confirmed that, after which the NAS could erase what he had purged:

- `devices confirm laptop --yes`, meant for the laptop's renewal just before;
- `devices confirm tablet --yes`, where his removal had only suspended the tablet;
- following `purge`, `status` or `doctor`, whose next step was a bare ``run `keystead devices confirm laptop` ``, after 30 days with "do it now".

**Cause.** `--yes` took every removal that had the name anywhere in it. The advice assumed that the removal was the owner's.

**Fix.** `--yes` confirms only a removal of the named device alone. It refuses a name that several devices in the unconfirmed removals have, unless all are renewals, and `status` then gives IDs. The advice has both answers.

**Test.** `internal/cli/testdata/confirm_thief.txt`.
