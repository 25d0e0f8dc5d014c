# Undoing a thief's edits brought back one of his own

State: fixed

**Found by** a model tester, with the real programs, at a terminal and on the page.

**How it showed.** A stolen phone saved a password and paired a machine, which saved another. The owner removed both, and said yes to each "Undo them?". Both printed "undid", and the phone's password was current.

**Cause.** The command offered each device's edits by themselves. The phone's had been overwritten, so its undo did nothing, and the machine's undo put back what the machine had replaced. Devices that the paper key's list left out got no offer at all.

**Fix.** One offer covers all that a command removes. For devices that are removed in turn, `RecentChanges.Beneath` has the edits of an earlier one that the undo would bring back, and the command and the page ask about those. They are not undone unasked, since a device that was retired last week is removed too, and saved the right password.

The command was also silent about an edit that it showed and could not undo, because the thief had purged that record's history. The thief's value stayed current, with the owner's at `PATH (2)`. It now names such a record.

**Tests.** `TestUndoingARemovalOfTwoBringsBackNeithersValue` and `TestUndoingARemovalLeavesTheOwnersPurgeAndNamesWhatItCannotUndo`.
