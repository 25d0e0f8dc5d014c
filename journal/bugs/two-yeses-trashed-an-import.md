# After a removal, two yeses moved a whole import to the trash

State: fixed

**Found by** a model tester, with the real programs. It hid 900 logins, which `export` still had.

**How it showed.** A desktop imported the owner's logins, and retired. A phone changed one of them, and was removed. The owner said yes to "Undo them?". The command then showed one more line, by the desktop, and asked "Undo those too?". A yes moved every imported record to the trash.

**Causes.** [That second question](undoing-a-thiefs-edits-brought-back-his-own.md) is for a value that another stolen device had saved. It counted every device that was out, even one whose retirement the owner had confirmed.
And it showed only the record that lay beneath the phone's edit, while an undo takes an edit whole. An import is one edit.

**Fix.** A confirmed retirement no longer counts. One that is unconfirmed does, as in `audit`, since a thief can ask to retire.
`RecentChanges.Beneath` has every entry of each edit, so the command and the page show what they would undo. Before either question, the command says how many records an undo may change, and how many it may move to the trash.

**Not taken.** To undo only the record that lies beneath. An edit that a thief made is his in all its records, and `Undo` has no smaller unit.

**Tests.** `TestUndoingARemovalLeavesARetiredDevicesEditsAlone` and `TestAnOfferToUndoSaysHowManyRecordsItWouldTrash` failed before.
