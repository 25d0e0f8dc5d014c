# A newcomer never learns that it is suspended, if the removed device is far back in its chain

State: open

**Found by** a reading: the [fix for waits with no end](H4-waits-with-no-end.md) names it as left.

**How it shows.** A removed device pairs another, which is renewed many times and then pairs a third, in a vault with a long history of members. The third is never told that it is suspended.

**Cause.** A short welcome carries only the last 8 KiB of the sponsor's chain, about five admissions, and vouches for the signers before those.

**Tried.** Carrying 24 KiB passed the limit on a welcome's size.

**How far it goes.** It also needs a sponsor that vanishes between the welcome and the first sync. The newcomer then stays joining, and neither reads nor writes. Once it reaches its sponsor it is told.
Until then the links from it to the removed device are on no device that it can reach, so no message between it and its peers can prove anything.
A fix must put a short digest of every unconfirmed admission in the welcome, whose form 49c67af reads strictly. That has not been tried.
It would also need a standing that no stored act shows, and a way for peers to choose the removal for a stranger whose sponsor they do not know.
Having the sponsor refuse until some peer has confirmed its chain does not help: here the removed device has. Waiting for every peer would end all pairing beside one that is switched off.

**Test.** `lab/sim/known/distant-dismissal.txt`. The scenario `distant-dismissal-by-the-sponsor` shows that the sponsor ends it.
