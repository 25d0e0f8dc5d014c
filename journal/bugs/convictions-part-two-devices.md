# Devices that knew of different convictions shared no mailbox

State: fixed

**Found by** sweeps of the simulator.

**How it showed.** All fourteen mailboxes had lied. Two devices were both online, and did not agree.

**Cause.** One had convicted eight, and used the rest. The other had convicted those too. It kept convicted mailboxes open for its peer, but only among the first six.

**Fix.** It keeps them one rank further for each conviction, up to the eighteenth.

**Test.** The scenario `no-agreement-on-fourteen-mailboxes`: 4 seeds of 30 failed before, and none of 40 does now.

**Cost.** More connections while a peer's acts differ and few honest mailboxes are left.
