# A purged record of version 1 returns when its folder is paired with an older vault

State: open

**Found by** a reading: the [fix for other records](S3-pairing-again-drops-an-erased-purge.md) names it as left.

**How it shows.** A record with a value from version 1 is purged after a backup, and erased. The vault is recovered from that backup, and a surviving folder is paired again. The record is back on both, with no warning.
The same holds for any record if the folder's snapshot has holes or given-up edits, or if 49c67af began the pairing.

**Cause.** An erased purge shows only as an absence from a snapshot, and in these cases the hand-over infers nothing from that.

**Tried.** Nothing beyond that fix.

**Test.** `lab/sim/known/rejoin-drops-an-old-purge.txt`. The other two cases have none.
