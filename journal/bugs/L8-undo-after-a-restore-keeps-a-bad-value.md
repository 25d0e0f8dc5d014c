# `undo` kept a bad value from before a restore

State: fixed

**Found by** a model tester (the fixes to the record commands): `undo-after-restore-keeps-bad-value`. No release had it.

**How it showed.** A phone wrote bad values and deleted the record, the laptop restored it, and the phone wrote more. `undo --device phone` exited 0 and left the phone's first URL, with no warning.

**Cause.** A restore wrote each value again, as a spare. Undo took the laptop's spare of the phone's value for something that the laptop had written.

**Fix.** Spares were [taken out](L8-emptied-trash-wipes-a-restored-record.md), and a restore repeats no value.

**Test.** `TestUndoReachesValuesFromBeforeARestore`, which failed with spares.

**Cost.** The bug that spares had fixed is open again.
