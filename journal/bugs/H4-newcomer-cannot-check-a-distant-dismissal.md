# A newcomer never learns that it is suspended, if the removed device is far back in its chain

State: open

**Found by** a reading: the [fix for waits with no end](H4-waits-with-no-end.md) names it as left.

**How it shows.** A removed device pairs another, which is renewed many times and then pairs a third, in a vault with a long history of members. The third is never told that it is suspended.

**Cause.** A short welcome carries only the last 8 KiB of the sponsor's chain, about five admissions, and vouches for the signers before those.

**Tried.** Carrying 24 KiB passed the limit on a welcome's size.

**Test.** `lab/sim/known/distant-dismissal.txt`.
