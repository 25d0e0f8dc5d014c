# `restore` says that a record is not in the trash, once its path is used again

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** After `rm bank` and a new record at `bank`, `restore bank` exits 6 with "not found in the trash". The record is there as `bank~ID`, which `trash` lists.

**Cause,** by a reading. `Undelete` looks up the live record.

**Fix.** It says that the path is taken, and gives the name under which the deleted record comes back. It does not restore that unasked, since `get bank` would go on giving the other.

**Tests.** `TestATrashedRecordIsFoundAfterItsPathIsUsedAgain`.
