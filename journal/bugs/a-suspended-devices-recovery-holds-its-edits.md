# A suspended device's recovery holds its earlier edits

State: fixed

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** The phone pairs a tablet, and the laptop removes the phone without having heard of that. The tablet saves a password and runs `recover --keep-others`. Once it meets the laptop, that password is held.

**Cause.** The paper key vouches for the new keys alone.

**Fix.** Under the roll of a recovery, the folder's earlier keys count as admitted for their edits, as far as the roll's cut. Their pairings gain nothing, nor do a copy's later edits.

**Tests.** `TestASuspendedDevicesRecoveryKeepsItsEdits`, which failed before, and `TestARecoveredDevicesEarlierEditsOutliveItsSponsorAndItsPairingsDoNot`. The oracle of the rolls has the rule too.

**Cost.** 0.6.0 holds those edits until it is upgraded.
