# H4. A newcomer waits more than an hour for a sponsor that has gone

State: fixed

**Found by** the simulator, in default seed 7128, once `settle` required that joining ends.

**How it showed.** A newcomer held all that its other peers did, and its sponsor had been silent for over an hour. It still refused to read or write.

**Cause.** Only upkeep ends joining. Its timer was set to an hour after the latest upkeep, and not after the sponsor's last word. In this seed an upkeep ten minutes into the wait put the end off by as much.
At worst the wait was nearly two hours, unless some news or a sync came sooner. The check is right: the protocol says an hour.

**Fix.** While a newcomer waits for its sponsor, upkeep is also due when that hour ends.

The wait for a seal's chunks from a silent peer other than the sponsor has no such timer. By a reading it can still run up to an hour over.

**Test.** `sponsors-hour-is-not-put-off` fails 20 of 20 seeds without the fix, and none with it. My first script left the newcomer offline and ended in `settle`, and passed without the fix.

**Cost.** One more upkeep. Nothing stored or sent has changed.
