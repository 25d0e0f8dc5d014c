# A synced edit is held if its device's remover lacked it

State: limit

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** The phone syncs a password to the NAS. The laptop, which lacks it, removes the phone. The NAS then holds it, and shows the old one.

**Cause.** Nothing orders the edit and the removal.

**No fix is possible.** Take two histories. In the first, the owner saves on the phone, the NAS stores that, and the laptop then removes the phone. In the second, the laptop removes the phone,
and a thief then saves on it, with its clock set back, and the NAS, which has not heard, stores that. Every device ends with the same revisions and statements.
The first needs the edit applied, and the second needs it held. Only the clocks of the NAS and the laptop differ, and [every rule that read those failed](../exact-cuts.md).

**What was weighed.** Syncing before the removal fetches a thief's waiting edits too. So does cutting at the tips that peers have stated, since a theft always comes before its removal.
Leaving the edit in force on the NAS alone would show a thief's password there, and the devices would not agree.

**The safe side, in both.** Each device that has the edit holds it, marks the record, and exits 7 on reads. `devices remove` syncs after it has signed, and offers the edit. One `held accept` applies it everywhere.
In a load run's record, in which a wiped device was removed five seconds after its remover woke, the command listed the held values.

**Test.** `TestAnEditThatCrossesItsRemovalIsHeldAndDoubtedInEitherOrder` requires that of both histories. Its wish for the first, that the edit applies, was dropped. Nothing was fixed.

**Second reading.** A model that wrote none of this finds that it is a limit. No message passes between the edit and the removal, so no format can order them. The value is kept, and reads exit 7.
