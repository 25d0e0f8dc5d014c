# A new key's edition does not reach a peer if it has the old key's serial

State: open

**Found by** a reading: the [fix for lagging peers](W2-lagging-peer-is-looked-for-elsewhere.md) names it as left.

**How it shows.** A publisher hands over to a new key, which signs an edition with the same serial as the last. A device that cannot reach the publisher stays on the old edition until the next. Edits arrive while the old servers are up.

**Cause.** A statement names its edition by the serial alone.

**Tried.** Nothing beyond that fix, which says why the serial was left as it is.

**Test.** `TestANewKeysEditionWithTheSameSerialReachesAPeer`.
