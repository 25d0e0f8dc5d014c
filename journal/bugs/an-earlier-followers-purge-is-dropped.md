# A follower's purge is dropped if the new vault has never had the record

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** One device makes a record, a second gets it, and the first purges it. A third, which saw none of that, moves. If the first follows before the second, the record is held with no purge, and accepting all brings it back. Release 0.6.0 does the same.

**Cause.** `bringPurge` dropped a purge of a record that was not shown.

**Fix.** It holds that purge too, unless the first device had another purge of the record. A later follower's values are then joined to it, as for any other record.

**Cost.** If no later follower has the record, `held` lists a purge of `recovered` with nothing to erase, until it is accepted or discarded.

**Test.** `TestAPurgeSurvivesWhicheverDeviceFollowsFirst` in `test`, which was expected to fail.
