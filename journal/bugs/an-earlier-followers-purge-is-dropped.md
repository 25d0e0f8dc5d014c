# A follower's purge is dropped if the new vault has never had the record

State: open

**Found by** a model tester, on the real programs.

**How it shows.** One device makes a record, a second gets it, and the first purges it. A third, which saw none of that, moves. If the first follows before the second, the record is held with no purge, and accepting all brings it back. Release 0.6.0 does the same.

**Cause,** by reading. `bringPurge` drops a purge of a record that is not shown.

**Tried.** Nothing yet.

**Test.** `TestAPurgeSurvivesWhicheverDeviceFollowsFirst` in `test`, expected to fail. With the other order it ends well.
