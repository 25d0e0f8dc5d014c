# A move makes the purge of a thief whom nobody removed final

State: fixed

**Found by** a model tester, on the real programs.

**How it shows.** A thief's purge reaches the device that runs `paper-key replace`, and nobody has removed him. A follower that missed the purge brings nothing, and gives up the last copy without a warning. `undo --paper` cannot reach it. Release 0.6.0 held the record.

**Cause.** A regression of the [fix for what was settled](a-follower-brings-back-what-was-settled-before-the-move.md). With no removal, nothing tells his purge from the owner's.

**Fix.** A follower [holds every value that the new vault never had](../what-a-follower-brings.md), whoever had purged it.

**Cost.** The owner's own purge comes back as held from a follower that missed it, as in 0.6.0.

**Tests.** `TestAFollowerBringsWhatAThiefPurgedWhomNobodyRemoved` and `TestAFollowerDropsNoValueAndMakesNoneCurrent`, which failed before.
