# A muster's greeting was answered on a relay that its sender had left

State: fixed

**Found by** the second seed of `spare-servers-stay-in-use` and of two `crowd-rests-*` scenarios, after [a change of timing](../what-a-return-sends.md).

**How it showed.** Four devices without UDP came back, and all reached a spare relay first. One left it for the usual relays, and then got nothing until it was called, which was past the scenario's 8 s.

**Cause.** A muster sends the same greeting to every relay, so that a peer opens and answers it once. The peers had answered on the spare relay, just after that device had closed it.

**Fix.** If a link on which the greeting went has closed, the next relay gets a new one. That costs one more envelope.

**Test.** Those three scenarios, at 20 seeds each.

**What is left.** Over 150 seeds, `crowd-rests-and-a-peer-moves` misses its 8 s in five, against seven without the fix and four before the change of timing. In the two that we read, devices met on a spare relay and had to meet again.
