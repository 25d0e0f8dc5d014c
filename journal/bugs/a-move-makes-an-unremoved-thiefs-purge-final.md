# A move makes the purge of a thief whom nobody removed final

State: open

**Found by** a model tester, on the real programs.

**How it shows.** A thief's purge reaches the device that runs `paper-key replace`, and nobody has removed him. A follower that missed the purge brings nothing, and gives up the last copy without a warning. `undo --paper` cannot reach it. Release 0.6.0 held the record.

**Cause.** A regression of the [fix for what was settled](a-follower-brings-back-what-was-settled-before-the-move.md). With no removal, nothing tells his purge from the owner's.

**Tried.** Followers [bring back what a removed device purged](a-second-follower-loses-what-a-thief-purged.md). To do so for every device would bring back the owner's purged secrets again.

**Until then.** Remove the stolen device, and undo its purges, before the move.

**Test.** `TestAFollowerBringsWhatAThiefPurgedWhomNobodyRemoved`, which is expected to fail.
