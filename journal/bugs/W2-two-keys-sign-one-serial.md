# A new key's edition does not reach a peer if it has the old key's serial

State: fixed

**Found by** a reading: the [fix for lagging peers](W2-lagging-peer-is-looked-for-elsewhere.md) names it as left.

**How it shows.** A publisher hands over to a new key, which signs an edition with the same serial as the last. A device that cannot reach the publisher stays on the old edition until the next. Edits arrive while the old servers are up.

**Cause.** A statement names its edition by the serial alone.

**Fix.** A letter says how many keys came before the one that signed its sender's edition (key 47). A device with a lower count asks for that edition, by a name that includes the count.
A change of the count is news, like a change of serial, and is not answered with a nod. The statement is as it was, so 49c67af reads everything; it skips the new key, and keeps the fault.

**Not taken.** Stating another number when a device sees two editions with one serial. A device that skipped the old key's edition never sees two.

**A mistake on the way.** With the count in the letter, the test still failed: no letter was written, since nothing in the statement had changed.

**Test.** `TestANewKeysEditionWithTheOldSerialReachesAPeer`, with and without that skip.

**Cost.** Three bytes in each letter of a vault whose publisher has handed over, and a stored field for each peer, which 49c67af skips.
