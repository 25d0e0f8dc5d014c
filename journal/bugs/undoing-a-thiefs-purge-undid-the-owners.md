# Undoing a thief's purge undid the owner's too

State: fixed

**Found by** a model tester, with the real programs, at a terminal and on the page.

**How it showed.** The owner purged a record on his laptop, and a stolen phone purged another. The removal's offer listed both as the phone's. The command took one answer for the whole list, and the page had both ticked. The record that he had erased came back on every device.

**Cause.** `Unpurging.Devices` says whose edits to leave out of a record, and not whose purges to undo.

**Fix.** The offer sets `Unpurging.PurgedBy`. A record that has vanished with no purge, as behind a false checkpoint, is still offered. `undo --paper` lists every purged record, as before.

**Test.** `TestUndoingARemovalLeavesTheOwnersPurgeAndNamesWhatItCannotUndo`.
