# Devices pass the idle budget in the second hour after a sponsor has gone

State: fixed

**Found by** the simulator, after the [waits with no end](H4-waits-with-no-end.md) were ended.

**How it shows.** A sponsor goes offline as soon as it has paired a folder again. In the second hour after that, another device sends 130 to 490 messages, where 60 are allowed. Two hours later it is silent. No edit is at risk.

**Cause.** Probably the newcomer's hour of waiting for its sponsor ends there, and it catches up with the others. That is not confirmed. If so, the check may be what is wrong.

**The trace** confirmed it. At 3,610 s the newcomer stops waiting, and stores and hands over what its old folder held. Here that includes a removal, so the vault moves, and all is quiet a few seconds later.
The default seeds 901076 and 910740 also store a hand-over or its edits in the measured hour. The product retries nothing: the check began its idle hour before the work was done.

**Changed tests.** If a device is still joining after the first hour, `idle` lets a second pass before it counts. The budget is the same.

**Test.** The scenario `chatter-after-a-gone-sponsor`, which failed 10 seeds of 10 with the old check.

**Cost.** None. The product is unchanged.
