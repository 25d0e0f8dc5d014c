# The lab's checker saw a fork in a row that was left out

State: fixed

**Found by** a large run of the lab, whose record was not at hand.

**How it showed.** Two devices of 9,470 "did not flag `diverged`". One had woken 4 s after a removal.

**Cause.** A statement leaves out a removed device's row once a later removal has superseded its own. A reader that has missed both cannot fill it in, and rightly waits with its comparison. Its record then shows the peer without that device's last edits, which the checker took for a fork, and it blamed both ends. That record was reproduced with four cores. That the large run had such a second removal is inferred. Two runs of some 350 devices, with removals and forks, had no violation.

**Fix.** The checker adds to a stated frontier the tips that its removals descend from. An edit past the cut is still a fork.

**Test.** `TestARowThatARemovalImpliesIsNoFork`.

**Cost.** None.
