# The advised `renew` was announced as `"laptop" removed "laptop"`

State: fixed

**Found by** using the real programs as an owner would.

**How it shows.** Other devices announced a pairing and a removal, `devices` said "removed by laptop", and a keep was worded as the sign of a stolen device.

**Cause.** The history has a renewal as those acts, and the words followed the acts.

**Fix.** `describeChange` says "has new keys", and `Device.Renewed` marks the old ones. Both acts are still announced, with the same advice, since a thief's copy can renew too.

**Test.** `announcements.txt`.
