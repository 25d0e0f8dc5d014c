# Undo dropped a held reserve, and an edit to a record of reserves took another's path

State: fixed

**Found by** a model tester (the fixes to records), the second through seed 5839 of `TestCommandsDoWhatTheGuideSays`.

**How it showed.** A restore had crossed a purge, so the password was held. The owner set another, or accepted it, and undid that. The field was then empty and nothing was held.
And `set a~ID`, on a record with only reserves beside a live `a`, made `get a` give the wrong record's password, with a warning of a rival.

**Cause.** The edit makes the reserve a value and drops it; undo took back the value and did not write the reserve. In the second, the edit gave the record a date older than the live one's, and the oldest has the path.

**Fix.** Undo writes the reserve beside the field's removal, and a removal in the same edit as a reserve does not hide it. A record of reserves is dated after those that it yields to.

**Not chosen.** Leaving the value current after the undo: a reserve may be a thief's.

**Since then** [a reserve only joins the history](../reserves-only-join-the-history.md), so an undo has none to write again.

**Tests.** `TestValuesThatOutlivedAPurgeOutliveOtherCommands`, `TestEditingARecordOfReservesLeavesItsPathToTheLiveOne`.

**Changed tests.** Seeds 2160 and 3769 of the model were its own fault. A record whose path was purged goes by that of a held move. The model accepted the move, undid that, and wanted the held path again,
though undo never writes a held value and gives the last path that applied. Where edits have settled such a move, it now checks only that the values come back, as it does for twins.

**Cost.** None in format: 49c67af shows the field as removed, and passes the reserve on.
