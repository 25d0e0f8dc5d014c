# `restore` says that a record is not in the trash, once its path is used again

State: open

**Found by** a model tester, on the real programs.

**How it shows.** After `rm bank` and a new record at `bank`, `restore bank` exits 6 with "not found in the trash". The record is there as `bank~ID`, which `trash` lists.

**Cause,** by a reading. `Undelete` looks up the live record.

**Fix.** None was tried. One idea: look among the trashed records that claim the path.

**Test.** `TestATrashedRecordIsFoundAfterItsPathIsUsedAgain`, expected to fail.
