# An idle device spends more than its budget while a peer is away

State: open

**Found by** the simulator, when [the outer mailboxes](../reach.md#what-it-costs) were measured. Nothing is lost or late.

**How it shows.** The budget is 180 kB an hour. By datagram, with five relays and fourteen mailboxes, a device spends 193 while its only peer is away.
With one peer online and another in a drawer it spends 207. With six mailboxes those are 185 and 196. The figures are the simulator's estimates, for one seed.
The real programs gave 178, and 186 in two windows of six.

**Cause.** Nine leases are renewed, and the absent peer is called on two relays, each every 26 s. Visits to the outer mailboxes add 7 to 10 kB.

**What would cure it.** Fewer or rarer asks and calls. The promise of 30 s rests on those, and neither was tried.

**Test.** Those two cases of `TestIdleCostsOfTheOuterMailboxes` are expected to fail. Over 210 kB they fail outright.
