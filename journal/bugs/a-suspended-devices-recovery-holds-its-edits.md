# A suspended device's recovery holds its earlier edits

State: fixed

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** The phone pairs a tablet, and the laptop removes the phone without having heard of that. The tablet saves a password and runs `recover --keep-others`. Once it meets the laptop, that password is held.

**Cause.** The paper key vouches for the new keys alone.

**Fix.** A device that finds a recovered folder's earlier keys not admitted, and its new ones paired, signs an outright keep for the roll's cut. Their pairings gain nothing, nor do a copy's later edits.

**Tried first.** A rule of membership with the same effect needed no keep. But 0.6.0 did not know it, and showed another password under the same head. It does obey the keep.

**Tests.** `TestASuspendedDevicesRecoveryKeepsItsEdits`, which failed before, and `TestARecoveredDevicesEarlierEditsOutliveItsSponsorAndItsPairingsDoNot`.

**Cost.** One keep, which every device announces.
