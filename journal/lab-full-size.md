# The full-size runs on one machine

**Decision.** Every shipped workload is run at full size, and a missed deadline is reported as a miss even when the machine's
processors are full. All the runs here are of format version 1, at the commits named. [docs/performance.md](../docs/performance.md) has
the current results.

**Problem.** The shipped workloads should pass with 20,000 devices. At first six did, and three did not. The machine had 32 virtual
cores and 126 GiB; devices did not fsync ([why](lab-fleet.md)). Each row is one `keystead-lab run workloads/NAME.json`.
"Shared" means that other jobs were using the machine too.

| Workload | Commit | Machine | Violations | Edit to peer, p99 | Seconds over 90% busy |
|---|---|---|---|---|---|
| `ordinary-day` | 0d8585f | quiet | 0 | 17 ms | 4 |
| `ordinary-day-10-relays` | 9a43b58 | shared | 0 | 32 ms | 16 |
| `ordinary-day-1-relay` | 9a43b58 | shared | 0 | 22 ms | 22 |
| `relay-storm` | 0d8585f | quiet | 0 | 804 ms | 10 |
| `relay-storm-10-relays` | 9a43b58 | shared | 0 | 46 ms, but a maximum of 29.1 s | 5 |
| `relay-storm-1-relay` | 0d8585f | shared | 0 | 89 ms | 23 |
| `stale-mailbox` | 0d8585f | quiet | 41 | 33 ms | 17 |
| | 29309f6 | shared | 131 | 111 ms | 141 |
| `total-outage` | 0d8585f | quiet | 1,820 | | 53 |
| | 29309f6 | shared | 1,176 | | 115 |
| `offline-week` | 0d8585f | quiet | 39,532 | 56 s | 75 |
| | 29309f6 | shared | 34,956 | 57 s | 82 |

Earlier code on a crowded machine failed `ordinary-day` twice (39 and 46 violations) and `relay-storm` once (25), all
under `fork_flagged`, and `offline-week` with 107,788, among them 64 of `no_false_alarm` that we did not trace.

## The three that failed

In each, 16,000 to 20,000 devices reconnect in the same instant, and the one machine must do all their handshakes,
signatures and merges, and the servers' too. Every core is busy for 15 to 70 s. The violations are missed deadlines:
`converged`, and `fork_flagged` where the flags that we traced came, but over 5 s late. The `no_loss` violations of the two
runs of `offline-week` in the table are all attachments that some device still lacked at the end. `synced`, `authentic`,
`monotonic` and `no_crash` held in every run.

With a tenth of the vaults all three pass. From a path's return until current, p99 and maximum were then 7.0 and 14.6 s
for `total-outage` (40 and 48 s at full size), and 6.9 and 14.5 s for `offline-week`. We left the workloads as they are:
spreading the reconnections out would pass, and would no longer be a storm. They need more machines, or cheaper wakes.

## What the runs found in the product

| Seen | Where | Outcome |
|---|---|---|
| 4.4 MB an edit, and a 2.5 kB attachment that took 37 s | vaults of 20 devices | the core now sends less |
| A device kept hearing of revisions, and did not get them for 40 s under load | `offline-week` | pulls overtaken by a later statement were taken for replays; fixed in b273b22 |
| Every device dialled all 11 of its servers after a week away | `offline-week` | it widens less eagerly; the peak fell from 190,000 connections to 144,000 |
| One device in 20,000 stayed three revisions behind for 22 s, half of them on an idle machine | `stale-mailbox` | possibly the same overtaken pulls; not confirmed, since the repeat ran on a crowded machine |

## After the storms were calmed

We had blamed the machine, and were [wrong](storms.md). Every run at full size since then is here. No workload or limit
changed, and `offline-week` was run again only after a change to the product, or to take a profile.

| Workload | Commit | Machine | Violations | Edit to peer, p99 | Path back to current, p99 / max |
|---|---|---|---|---|---|
| `offline-week` | 49b6caf | shared | 36 | | 22 / 32 s |
| | ab18919, with counters | shared | 127 | | 22 / 31 s |
| | ab18919 | quiet | 5 | | 17 / 24 s |
| | 59b682f | quiet | 3 | | 14 / 25 s |
| | 29536ac | quiet | 0 | | 11.5 / 18 s |
| `total-outage` | ab18919 | quiet | 0 | | 8.9 / 11.5 s |
| | 29536ac | shared at its start | 0 | | 10.3 / 13.4 s |
| `stale-mailbox` | ab18919 | quiet | 0 | 13 ms | 1.7 / 1.7 s |
| | 29536ac | quiet | 5 | 16 ms | 1.9 s, one sample |
| `ordinary-day` | 59b682f | shared | 0 | 7.1 ms | 2.7 / 2.7 s |
| | 29536ac | quiet | 0 | 11 ms | 2.8 / 2.8 s |
| `ordinary-day-10-relays` | 29536ac | quiet | 0 | 14 ms | 2.8 / 2.8 s |
| `ordinary-day-1-relay` | 29536ac | quiet | 0 | 5.7 ms | 2.6 / 2.8 s |
| `relay-storm` | 29536ac | shared | 0 | 72 ms | |
| `relay-storm-10-relays` | 29536ac | quiet | 0 | 42 ms, but a maximum of 45 s | 1.7 / 1.7 s |
| `relay-storm-1-relay` | 29536ac | quiet | 0 | 7.3 ms, but a maximum of 40 s | 2.8 / 2.8 s |

Two more runs of `offline-week` were stopped part-way, one for a wrong build and one after its profile. Its last violations were
all `fork_flagged`: in those that we traced, the goroutine that hands the app a finding waited over 5 s for a processor. It has passed once, so its
margin is not known. The device that stayed behind in `stale-mailbox` did not recur.

`stale-mailbox` passed once and then failed, with five `fork_flagged` as it settled; the two that we traced came after 5.4 and 6.4 s. That is open. Its crowd is one of wakes, which
dial all five servers at once; only a return from an outage is paced. Pacing wakes when dials are slow is the next thing to try.

## On two processors

`offline-week` had passed once, so we ran it in turn with an older commit on another 32-core machine, which ran nothing else. It seeded in 16 to 22 s
where ours takes 9, so it is about half as fast. **Both commits failed there, every time.**

| Commit | `converged` | `fork_flagged` | Seconds over 90% busy | Devices' CPU seconds |
|---|---|---|---|---|
| b13173b | 366; 3,125; 274 | 94; 240; 48 | 33; 44; 33 | 1,462; 1,490; 1,357 |
| 36fe9ac | 1,831; 1,218; 7,069 | 138; 231; 304 | 41; 40; 50 | 1,482; 1,473; 1,635 |

No edit was lost, and the other six keys held. The newer commit is no better, and may be worse; its host also kept it waiting longer in two runs of three.
On the faster machine (AMD EPYC, family 26) its 300 edits a second take 30 to 40% of all cores after the crowd has gone. At half that speed too little
is left for the crowd, however it is paced. A profile of the devices was flat: the largest parts were system calls (10%), dials (9%), the lab's own reads
(8%), allocation (8%) and statements' signatures (5%). So the workload passes only on a fast machine, and passing on a slow one needs fewer messages for each edit.

On the faster machine, with nothing else running but for a minute's builds on two cores:

| Workload | Commit | Violations | Edit to peer, p99 / max | Path back to current, p99 / max |
|---|---|---|---|---|
| `offline-week` | near 6b3acb9, with a profile | 0 | 3.8 / 10.4 s | 7.4 / 14.2 s |
| | 6ceec6f, as are the rest | 0 | 4.3 / 12.8 s | 7.7 / 14.2 s |
| `stale-mailbox` | | 0 | 12 / 21 ms | 1.7 s, two samples |
| `total-outage` | | 0 | | 7.6 / 10.6 s |
| `ordinary-day` | | 0 | 6.6 / 519 ms | 2.0 / 2.0 s |
| `ordinary-day-10-relays` | | 0 | 13 / 706 ms | 3.6 / 3.6 s |
| `ordinary-day-1-relay` | | 0 | 3.2 ms / 2.1 s | 2.8 / 2.8 s |
| `relay-storm` | | 0 | 34 ms / 7.7 s | |
| `relay-storm-10-relays` | | 0 | 14 / 417 ms | |
| `relay-storm-1-relay` | | 0 | 5.5 / 34 ms | |

The storms' maxima of 40 and 45 s are gone, as the [fourth mailbox](storms.md#a-fourth-mailbox-while-the-relays-are-down) meant them to be. One wake in `stale-mailbox`
took 19.6 s, and we did not trace it. We cannot say how much of that workload's pass is [the changes](storms.md#a-crowd-of-wakes) and how much the machine.

## At 1c0eb2a

One run each, with the stricter checker, on the family 26 machine. It ran nothing else but small benchmarks beside the last, and yet was slower than before:
seeding, which had taken 8 to 9 s, took 12 to 17, and the warm-up used 1.4 to 2 times the processor time.

| Workload | Seeding | Seconds over 90% busy | Violations | Edit to peer, p99 / max | Path back to current, p99 / max |
|---|---|---|---|---|---|
| `offline-week` | 16.8 s | 36 | **157 `converged`, 37 `fork_flagged`** | 15.9 / 32.8 s | 24.8 / 38.6 s |
| The same at 02ce64b, 15 minutes later | 11.4 s | 12 | **1 `fork_flagged`** | 7.3 / 12.4 s | 12.2 / 18.7 s |
| `stale-mailbox` | 14.9 s | 10 | **1 `fork_flagged`** | 10 / 19 ms | |
| `total-outage` | 13.9 s | 6 | 0 | | 8.9 / 12.7 s |
| `ordinary-day` | 12.9 s | 1 | 0 | 14 / 387 ms | 2.9 / 2.9 s |
| `ordinary-day-10-relays` | 13.2 s | 2 | 0 | 15 / 570 ms | 3.4 / 3.4 s |
| `ordinary-day-1-relay` | 13.3 s | 2 | 0 | 8.0 / 721 ms | 2.5 / 2.5 s |
| `relay-storm` | 12.1 s | 3 | 0 | 205 ms / 1.2 s | |
| `relay-storm-10-relays` | 12.8 s | 1 | 0 | 25 / 460 ms | |
| `relay-storm-1-relay` | 14.1 s | 0 | 0 | 14 / 133 ms | |

The failures were not rerun. An earlier start of `relay-storm` was stopped in its first minute, to make room for a [paired run](roundups.md#it-saved-no-processor-time). That run
says that the new code is no cheaper than the old and has a worse p99 in the crowd, so not all of the difference between the first two rows is the machine's.
The p99 of `relay-storm` had been 34 and 72 ms, and we did not trace the 205. Stored receipts have taken the largest anti-rollback state to 19 kB, in the largest vaults.
