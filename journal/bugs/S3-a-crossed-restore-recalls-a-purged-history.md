# A restore that crosses `purge --history` brings the old passwords back, without a word

State: fixed

**Found by** a model that crossed `purge --history` with each other kind of edit, on the real programs.

**How it shows.** The laptop purges a record's history. The phone has not heard, moves the record to the trash and restores it. After they sync, `history` lists the purged passwords on both.
The present values are right, and no conflict or held edit points to the record.

**Cause.** A restore writes a [past reserve](../../docs/spec/records.md#reserves) of every old value, so that [a purge which crosses it loses none](L8-a-crossed-restore-loses-old-passwords.md).
After a whole purge the present values are held, and the owner decides about both. A purge of the history writes the present values again, so nothing is held.

**Fix** (`internal/vault/records/reserve_past.go`). In a record that a purge of its history has written anew, a past reserve that is the last copy of its value is held. Discarding drops it, with any plain reserve of that value.
Accepting only takes it off the list, so that it is history again; the present value stays. Which writes are alive does not change, so checkpoints have the same digests.

| Other way | Why not |
|---|---|
| Do not list those reserves | The passwords would stay in every snapshot, where nobody sees them |
| Drop them by an edit that a device signs unasked | It needs an unlocked device, and would drop a value that the purger never saw |
| Write no past reserves | That was the earlier loss |

**Later.** An accepted value was held again after the next delete and restore, and the reserve of a replaced attachment was not listed. A restore now carries the acceptance on, and such a reserve is held too.

**Tests.** `purged_history_test.go`. The first two failed before.
