# A second follower lost what a thief had purged

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A thief's purge reaches one device, which moves before it hears of his removal. The first follower never had the purged passwords. The second had the only copy, brought nothing, and gave it up.

**Cause.** A gap in the [fix for such a removal](a-move-drops-a-removal-that-the-mover-had-not-heard-of.md). Once the first follower had noted the removal, the purge counted as the owner's.

**Fix.** That follower leaves a ticket which says that the first device had not heard of the removal, and one for each write that it brings back. Later followers bring the rest, as held.

**Not chosen.** Doubting the purges of every removed device. That would offer again what the owner had purged on a device that was retired later.

**Test.** `TestEachFollowerBringsWhatAThiefPurgedButNothingTwice`.
