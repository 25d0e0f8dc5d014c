# A suspended device's recovery holds its earlier edits

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** The phone pairs a tablet, and the laptop removes the phone without having heard of that. The tablet saves a password and runs `recover --keep-others`. Once it meets the laptop, that password is held.

**Cause.** The paper key vouches for the new keys alone.

**Not fixed.** Vouching for the earlier keys would keep in every device that they had paired. Vouching for their edits alone has not been tried.

**Test.** `TestASuspendedDevicesRecoveryKeepsItsEdits` is expected to fail. It first passes with a laptop that had heard of the tablet.
