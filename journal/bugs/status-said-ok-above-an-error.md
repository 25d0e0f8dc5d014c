# `status` said "ok" above its own error, and beside an unanswered notice

State: fixed

**Found by** a model tester (moving in), on the real programs.

**How it showed.** With one bad sector in an attachment, `status --check` began with "ok: all that is here is on another device too", and then failed because the store was damaged. The verdict was also "ok" while a notice asked whether the pairing of a new device was the owner's doing, or asked him to write down the signer of his backups. Notices go to stderr, so someone who read only the first line missed a thief's device.

**Cause.** The verdict was made from the library's `Status` alone, and printed before the check ran. That has neither the check's result nor the notices.

**Fix.** The check runs first, and the verdict takes both. Exit codes and JSON are as before.

**Test.** The transcript `verdict_not_ok`, and `TestTheGravestTroubleIsTheVerdict`.
