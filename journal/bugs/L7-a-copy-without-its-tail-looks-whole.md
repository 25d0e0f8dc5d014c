# A copy of an open folder that lacks `vault.tail` looks whole

State: fixed

**Found by** a reading: the [fix for slow copies](L7-slow-copy.md) names it as left.

**How it showed.** A backup program copies `vault.db` of a running vault, and misses `vault.tail`. On another machine the copy opens with no alarm, and lacks the latest edits.

**Cause.** A closed vault has no tail either, and `vault.db` does not say that it was open.

**Fix.** Once a generation's first record is durable, the store writes that generation into the unused rest of bbolt's first meta page (`internal/store/tailsign.go`).
If it is there and the tail has no record of it, the device raises `restored`, and peers refill it. That covers a missing tail, an empty one, and one left by an earlier backup.
The next fold voids the sign, also a fold by 49c67af, so a closed or idle vault has none.

**Not taken.** A flag in a bbolt transaction: two more flushes before the first edit of each start, and an alarm for a copy of an open vault whose tail is empty.

**Limits.** The sign is not flushed. A disk that is copied after a power cut, before the vault has been opened again, may lack it. An older tail of the same generation was [fixed later](a-copy-of-a-running-folder-lacks-saves.md).

**Tests.** `TestACopyOfAnOpenFolderWithoutItsTailSaysSo`, seen to fail before, and `TestTheStoreIsBehindOnlyIfItsFilesLackWhatWasStored`.

**Changed tests.** The latter was `TestOnlyATailFromALaterTimeLeavesTheStoreBehind`. It wanted no alarm for a later `vault.db` with an earlier tail, although that pair lacks a confirmed commit.
That row now wants the alarm. Three new rows want none where the later `vault.db` has everything.

**Cost.** One write of 8 bytes, with no flush, for each generation; not measured. Earlier releases ignore those bytes.
