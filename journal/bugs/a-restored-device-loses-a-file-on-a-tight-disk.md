# A restored device loses a left file on a tight disk, or calls one left that it lacks

State: fixed

**Found by** the simulator's check of left edits.

**How it showed.** A disk with no room is put back after an attachment. In one story the file had been left, and the next check-in dropped it from the slot. In the other it was in no mailbox, and `sync` called it left all the same.

**Causes.** A reading of the device's own slot ended when no chunk that fitted was needed. And a plan lists only the chunks that the device holds, so a missing one was not missed.

**Fix.** A chunk that waits for room stays in the slot, which is shown again at each read. `sync` says that attachments wait while a peer lacks one that this device has attached and does not hold.

**Tests.** `a-left-file-outlasts-a-restore-to-a-tight-disk` failed 5 seeds of 5 before, and `restored-on-a-tight-disk-loses-its-file` 20 of 20.

**Cost.** One head at each read, while there is no room.
