# A restore applied a thief's held password

State: fixed

**Found by** a model tester (the fixes to the record commands): `restore-applies-held-password`. No release had it.

**How it showed.** A tablet that had not heard of a removal took the thief's new password and delete, and the owner restored the record there. After the discard, the thief's password was still in a conflict on every device, under the tablet's name.

**Cause.** A restore wrote each value again, as a spare. The spare of a held value was hidden only if it sorted first, and the owner's value, alive again, sorted before it.

**Fix.** Spares were [taken out](L8-emptied-trash-wipes-a-restored-record.md), and a restore repeats no value.

**Test.** `TestRestoringPutsNoHeldValueInAConflict`, which failed with spares.

**Cost.** The bug that spares had fixed is open again.
