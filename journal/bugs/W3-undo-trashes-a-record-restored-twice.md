# `undo` of one device's restore took back another's too

State: fixed

**Found by** a model tester (the fixes to the record commands): `undo-trashes-record-restored-twice`. 49c67af has it too.

**How it showed.** A laptop and a phone each restored a record, and the phone then changed it. Undoing the phone's edits put the record in the trash.

**Cause.** Undo heeded another device's state only while the undone restore was itself current, and any later edit replaces that.

**Fix.** It also looks in the history for the same delete or restore by an edit that is not undone and is concurrent. That covers a later edit by either device, before or after they meet.

**Test.** `TestUndoOfARestoreLeavesAnotherDevicesRestore`.

**Cost.** Not measured.
