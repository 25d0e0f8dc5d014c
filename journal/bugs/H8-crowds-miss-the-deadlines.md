# When thousands of devices return at once, some miss the deadlines

State: fixed

**Found by** the lab, in [fleet runs](../fleet-runs.md).

**How it shows.** `workloads/offline-week.json`, in which 20,004 devices return at once, had 24 violations: forks shown late or never, and heads that differ after 30 s. Version 1 had none there. On a slower machine one run of each gave 557 against version 1's 805,
so the regression is unconfirmed. Flooded devices also hung up with forgeries unread, and logged 14,376 of 19,904. Once, after all 12 devices of a vault were restored, one stored nothing for 29 s.
The return of 600,000 devices has not been shown to work.

**One round's fixes made it worse.** Three runs each, in turn, on a quiet machine of 32 cores:

| | `49c67af` | `3e8a436` |
|---|---|---|
| `converged` | 716, 2,189, 407 | 3,389, 4,767, 4,396 |
| `fork_flagged` | 169, 187, 330 | 774, 588, 697 |
| Any other kind | 0 | 0 |
| Processor seconds of the whole run | 3,606, 3,662, 3,485 | 4,135, 4,509, 4,361 |
| Seconds with the processors over 90% busy | 30, 35, 30 | 39, 45, 44 |

Four more workloads of 20,000 devices ran once on each build, on the same kind of machine. None lost an edit.

| `49c67af`, then `159262a` | Violations | Processor seconds | Also |
|---|---|---|---|
| `ordinary-day` | 0, 0 | 3,631, 4,111 | an edit's p99: 32 ms, 54 ms |
| `relay-storm` | 0, 0 | 2,623, 3,312 | an edit's p99: 0.55 s, 2.8 s |
| `total-outage` | 0, **8** `converged` | 2,669, 3,226 | path back to current, p99: 10.2 s, 11.9 s; maximum: 12.7 s, 31.3 s |
| `stale-mailbox` | 0, **17** `fork_flagged` | 3,632, 4,674 | processors over 90% busy: 12 s, 22 s |

At 5e32839 each ran once more. `ordinary-day`, `relay-storm` and `total-outage` had no violation. `offline-week` had 4,861 `converged` and 676 `fork_flagged`.
`stale-mailbox` had 24 `fork_flagged`, 11 `converged` and **one `no_loss`**: when the run ended, a device still lacked one chunk of an edit, of which a copy survived, and so did not show its value.
That was not traced, and the run's files were not kept. The processors were over 90% busy for 27 s. An earlier trial by a model saw it again in one run of four of a smaller workload, and there the chunk was only late.
The checker [now tells the two apart](C2-a-late-file-counts-as-lost.md).

**Causes,** from a sixteenth of the workload (210 vaults) with profiles, on a busy machine.

- *Standby.* A vault whose devices have found each other goes on [standby](H5-firewall-hides-shared-servers.md) some 25 s after the outage, while others are still returning: 13,500 connections, where `49c67af` had 6,400.
  Dials were 6.6 of the 31 added seconds in the devices' profile, and the rest was spread thinly.
- *The processor.* In the one `fork_flagged` that was traced, the lab's reader took three findings out of the queue 5.3 s after their exchanges, all in the same instant.
  The device queues a finding in the step that makes the exchange, so the delay was the reader's wait for a processor. The checker was left as it is.
- *Not traced.* Whether a busy processor looks like a narrow link, so that a device closes paths that it needs.

**Tried.** Dials were [paced](../redials.md) first. Later, standby was put off for one to two minutes after an outage if every peer had spoken since. That brought the small run back to 6,500 connections.
A model tester (the fixes) then restarted idle servers for 3 s and moved a phone behind a firewall: its password came after 104 s, not 10.
A second form waited only if answers had been late since the outage, and no peer was missing. It still failed that case in 3 simulated seeds of 100, and missed the crowd in 43 of 100.
A device has no sign that its peer has moved, so any such wait breaks the promise for some quiet vault in order to help a crowded one. It was undone, and the scenario `standby-returns-after-a-quiet-restart` keeps it out.

**Since then** devices read their input before their timers, and [muster](../crowd.md) after an outage. Four runs of `offline-week` then had 27 to 399 violations, with p99 of 21 to 27 s.

**Fix.** In a crowd, [edits go before all else](../crowd.md#edits-first). `offline-week` and `stale-mailbox` then had no violation. With half the processors, `return-16` still misses deadlines.

**Tests.** `TestInACrowdEditsGoFirst`, which fails if no device takes itself to be in a crowd, and the `crowd-*` scenarios. A missed deadline itself takes a full machine: `keystead-lab run lab/workloads/offline-week.json`.

**Changed test.** The expected failure `standby-joins-the-crowd` is gone. It asked a vault with no sign of a crowd to put standby off, which the promise forbids.
