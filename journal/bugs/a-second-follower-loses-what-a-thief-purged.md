# A second follower lost what a thief had purged

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A thief's purge reaches one device, which moves before it hears of his removal. The first follower never had the purged passwords. The second had the only copy, brought nothing, and gave it up. So did any follower if the first device had itself removed him.

**Cause.** A gap in the [fix for such a removal](a-move-drops-a-removal-that-the-mover-had-not-heard-of.md). Once the new vault had noted the removal, the purge counted as the owner's.

**Fix.** Every follower brings, as held, what it has of all that a removed device had purged or discarded. A ticket for each such write keeps the next follower from bringing it again.

**Wrong at first.** I doubted only a device of whose removal the first device had not heard. The tester showed the same loss where it had.

**Cost.** What the owner purged on a device that was later removed comes back as held, if a follower had missed that purge.

**Tests.** `TestEachFollowerBringsWhatAThiefPurgedButNothingTwice` and `TestAFollowerBringsWhatAThiefPurgedWhomTheMoverRemoved`.

**Later.** [One rule](../what-a-follower-brings.md) has replaced these tickets. The tests stay.
