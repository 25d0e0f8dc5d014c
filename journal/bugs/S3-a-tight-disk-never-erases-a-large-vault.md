# A large vault never erased, on a disk with room for its history only once

State: fixed

**Found by** a reading. A test of the library then reproduced it.

**How it showed.** A purge stayed in the store, though the disk had room for the attic's files.

**Cause.** A large vault [fills the attic ahead](../large-vaults.md) of erasing. The check for room then counted that history again, against a disk which it had just filled.

**Fix.** What is in the attic already is not counted. That is known only in memory, so by a reading a kill in between still needs the room twice, or a wait until those files expire.

**Test.** `TestWhatIsInTheAtticAheadOfAnErasureNeedsNoRoomAgain` failed before.
