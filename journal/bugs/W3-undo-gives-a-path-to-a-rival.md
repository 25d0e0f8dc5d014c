# `undo` left a path to the record's rival

State: fixed

**Found by** a model tester (the fixes to the record commands): `undo-gives-path-to-rival`. 49c67af has it too.

**How it showed.** An old import had made a second `bank`, shown as `bank~ID`. The owner renamed or deleted the real one and undid that at once. It came back as `bank (2)`, and `get bank` printed the import's old password with no warning.

**Cause.** Undo took any other record at the path for one that had come since.

**Fix.** A record that got the path, and last left the trash, at a lower clock than the first undone move, delete or restore was a rival already. Both claim the path again, the older has it, and reads warn.
Whatever the edit's author had seen has a lower clock, and whatever was made with knowledge of the edit has a higher one. A concurrent claim may fall on either side.

**Tests.** `TestUndoGivesAPathBackBesideARivalThatItHadBefore`, and `TestUndoLeavesAPathToARecordRestoredSince` for the other side.

**Cost.** Not measured.
