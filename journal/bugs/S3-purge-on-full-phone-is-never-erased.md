# A purge on a full phone was never erased

State: fixed

**Found by** a model tester (core): `purge-on-full-phone-is-never-erased`.

**How it showed.** A phone with no room for an attachment purged a record. Every device had the purge, and none ever erased the values.

**Cause.** Only the device that purged wrote the checkpoint, and it writes none while it awaits an attachment. The same followed if it was lost just after the purge had left it.

**Fix.** Any unlocked device writes it: at once if the author says that it lacks an attachment, and otherwise when the purge has been there for an hour with no checkpoint.

**Wrong guess.** The case passed once `purge --now` was mended, since it looks only through `undo --paper`. The values were still on every disk until the owner ran that command.

**Tests.** `TestAPurgeOnAFullPhoneIsErased` and `TestAnotherDeviceWritesTheCheckpointOfAPurgeWhoseAuthorDoesNot`.

**Cost.** Several devices may each write that checkpoint. Not measured. If every other device stays locked, the purge still waits.

**What followed.** Nothing woke a device when that hour was up, so the checkpoint came with whatever read the records next. The simulator showed it as `silence` (seed 187), since the write fell into an hour that should have been idle.
The wait is now ten minutes, and has a timer. The scenario `handed-over-purge-is-erased` fails without it.
