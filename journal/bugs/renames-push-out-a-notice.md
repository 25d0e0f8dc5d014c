# A thief's renames pushed out the notice of his pairing

State: fixed

**Found by** a model tester.

**How it showed.** A stolen device paired a machine, and renamed itself 140 times. No notice told of the pairing.

**Cause.** A full list of findings dropped the oldest of equal weight.

**Fix.** It drops one of the commonest sort, so a flood pushes out its own. That alone would leave a flood of pairings, so the open notice of a device that is still paired is never dropped.

**Not taken.** Working notices out from the acts. That needs a stored answer for each act, and for those of earlier releases there is none.

**Tests.** `TestAFloodPushesOutOnlyItsOwnSort` and `TestTheNoticeOfAPairedDeviceOutlastsOtherPairings`.
