# Three or more restores can pass for a copy

State: open

**Found by** a model tester, in one of eight random runs of restores. The simulator shows a way that is left.

**How it shows.** An image is made of a disk that was itself restored, and is put back twice. The device says that a copy is in use. Its word then makes no new edit synced, until `forks ack`.

**Cause.** It meets a leap past its own, [which is the sign of a copy](../a-stored-standing-for-copies.md). Had the image been started on a second machine and not put back, it would meet the same bytes.

**Not fixed.** It errs on the safe side, and the alarm names the command that ends it with no new keys.

**Test.** `lab/sim/known/restores-alone-pass-for-a-copy.txt` is expected to fail.
