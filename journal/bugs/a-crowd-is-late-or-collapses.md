# A crowd is still late when most servers die, and collapses on a starved host

State: open

**Found by** the large workloads, on the real programs.

**How it shows.** `fleet-servers-die-full` had 0, 6 and 8 `converged` violations, and its slowest edits took 24, 41 and 45 s: see [the runs](../cost-of-the-fixes.md). `return-16` on one shared core had 15,459 violations, of which 105 were `fork_flagged`.

**Cause.** Neither is traced. In the first, devices without UDP alone want 95% of the living mailbox's connections.

**Tried.** [Shedding dials](../shedding-dials.md) cut the first from 14, 24 and 20 violations. It did next to nothing for the second, which had 16,003.

Devices now [add less to an overload](../bad-days.md#what-a-crowds-devices-add-to-its-overload). Neither workload was run again with that.

**Since then** the first has had [no violation, and a slowest edit under a second](../the-crowds-figures.md), in two runs. In [the whole storm](../the-storm-once-more.md) 632 light devices of 595,000 were still behind after 40 s.

A mailbox that has lost its ticket keys [needs minutes of handshakes](../lost-ticket-keys.md#the-floor), and one at load 4 [more than its core can do in 30 s](../more-from-each-core.md#the-floor).

**Test.** None in CI. Each needs a whole machine for minutes, so the two workloads are the check.
