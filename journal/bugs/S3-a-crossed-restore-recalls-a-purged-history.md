# A restore that crosses `purge --history` brings the old passwords back, without a word

State: open

**Found by** a model that crossed `purge --history` with each other kind of edit, on the real programs.

**How it shows.** The laptop purges a record's history. The phone has not heard, moves the record to the trash and restores it. After they sync, `history` lists the purged passwords on both.
The present values are right, and no conflict or held edit points to the record.

**Cause.** A restore writes a [past reserve](../../docs/records.md#reserves) of every old value, so that [a purge which crosses it loses none](L8-a-crossed-restore-loses-old-passwords.md).
After a whole purge the present values are held, and the owner decides about both. A purge of the history writes the present values again, so nothing is held.

**Why it is open.** Not listing those reserves would leave the passwords in every snapshot, where nobody sees them. They would have to be held, or dropped by an edit that some device signs unasked.

**Meanwhile.** Purge the history again once the devices have synced.

**Test.** `TestARestoreThatCrossesThePurgeOfAHistoryRecallsNothingUnseen`, which is expected to fail.
