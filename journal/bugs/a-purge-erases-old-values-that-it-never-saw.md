# A purge erased old values that it had never seen

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A phone saved recovery codes and removed the field. A laptop that had neither edit purged the record. The codes were in no history, and `undo --paper` did not bring them back.

**Cause.** A purge erased every dead write up to a clock. And no command could show a record with no present value.

**Fix.** A purge erases the changes that it names, and what those had replaced. A record with only old values left is in the trash. [The design](../what-an-edit-has-seen.md) has the options and costs.

**Tests.** `TestAPurgeLeavesInTheTrashAnOldValueThatItNeverSaw`. `TestCheckpointsAndTailEqualTheWholeHistory` now compares histories too.
