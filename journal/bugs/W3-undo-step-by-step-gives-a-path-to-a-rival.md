# Two undos in a row left a path to the record's rival

State: fixed

**Found by** a model tester (the last fixes to undo, joining and removals): `undo-step-by-step-gives-path-to-rival`. 49c67af has it too.

**How it showed.** The owner deleted or renamed `bank`, then its rival, and undid the two edits one at a time, newest first. The real record came back as `bank (2)`, and `get bank` printed the rival's old password with no warning.

**Cause.** [The first fix](W3-undo-gives-a-path-to-a-rival.md) looked only at a rival's latest claim, and the first undo had just made a new one.

**Fix.** A record is also an earlier rival if its history shows it at the path, and out of the trash, just before the undone edit, whatever it did in between. Both claim the path again, the older has it, and reads warn.
If the history no longer reaches back that far, the first fix's rule alone decides.

**Tests.** `TestUndoStepByStepGivesAPathBackBesideARival`, and `TestUndoLeavesAPathToARecordMovedBackSince` for the other side.

**Cost.** Undo sorts the history of each record that has claimed the path since. Not measured.
