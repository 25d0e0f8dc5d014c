# A newcomer never learns that it is suspended, if the removed device is far back in its chain

State: fixed

**Found by** a reading: the [fix for waits with no end](H4-waits-with-no-end.md) names it as left.

**How it shows.** A removed device pairs another, which is renewed many times and then pairs a third, in a vault with a long history of members. The third is never told that it is suspended.

**Cause.** A short welcome carries only the last 8 KiB of the sponsor's chain, about five admissions, and vouches for the signers before those.

**Tried.** Carrying 24 KiB in every welcome passed the limit on its size.

**Fix.** A welcome carries the chain back to the last admission that every peer has confirmed. That is mostly no more than before.

**Test.** The scenario `distant-dismissal`, which failed before.

**Cost.** Beside a peer that has long been away, a welcome can have 96 KiB of admissions, which is about 60. Past that, a newcomer whose sponsor vanishes before the first sync still stays joining, and says so.
That [is open](a-newcomer-beyond-the-welcome-is-not-told.md).
