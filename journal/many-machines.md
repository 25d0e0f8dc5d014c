# From 10 machines to 1,000

**Problem.** One machine has no round trips, loses no packets and cannot test `fsync`. We went up in steps, with three
sites (40 ms inside one, 80 to 150 ms between), 0.5% loss and liars among the servers. Every device synced its disk.
Traffic ran through tunnels on shared virtual machines, whose speeds vary, and clocks agreed only to tens of ms.

| Machines | Commit | Devices | Relays down | Other faults | Edit to peer, p50 / p99 / max | Violations |
|---|---|---|---|---|---|---|
| 10 | be560e2 | 150 | 1 min | 5 power losses, pause, partition | 80 ms / 387 ms / 2.9 s | 0 |
| 100 | c840628 | 2,000 | 2 min | 4 power losses, pause, partition, 1 destroyed | 82 / 134 / 403 ms | 0 |
| 1,000 | 15cfb13 | 20,000 | 10 min | 5 power losses (2 on mailboxes), 2 pauses, partition of 11, 2 destroyed | 79 ms / 150 ms / 184 s | 71, see below |

The first run cost 289 kB an edit, which led to [sending less](chatter.md). The last was `workloads/many-machines.json`,
once, on one-core machines. It delivered all 15,574 edits that it could judge; the destroyed machines' devices left no
record. Records took 32 MB. An edit still cost 446 kB, floods and the outage included. Three later commits changed the core.

## The 71 violations

All were `no_false_alarm`: a device said that it had heard a peer that the fault list called cut off. The partition took
17 s to reach every machine and 20 s to heal, and the list has one time for each. We judged the same records three ways:

| Partition listed as | Violations | From a path's return until current |
|---|---|---|
| 345.5 to 426.2 s, the widest; written before we saw any result | 71 | 28 samples, at most 2.4 s |
| 362.9 to 426.2 s | 53 | the same |
| 362.9 to 406 s, when it certainly held | 0 | 193 samples, at most 20.1 s, the healing included |

So we take them for errors of the list. That reading came after the result, and nobody else has checked it.
The list needs a way to say "some time in this window".

## The slowest deliveries

Four took over 3 s, in two vaults. Each vault had drawn all three lying mailboxes as its own while every relay was down.
One edit arrived only when the relays returned, after 184 s. The other took 111 s. No promise was broken, since there was no honest
path in use, but honest mailboxes further down the ranks could have carried both. Devices do not widen to them
when their own mailboxes answer and a peer is merely silent. That is open.

Mailboxes carried all other edits through the outage at the same median, which is why few devices had anything to
catch up on. Relay connections were back above their earlier number within 4 s.
