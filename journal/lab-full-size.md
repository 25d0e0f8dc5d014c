# The full-size runs on one machine

**Problem.** The shipped workloads should pass with 20,000 devices. Six do, and three do not. The machine had 32 virtual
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

## The three that fail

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

## Other misses

- `wake_to_current_ms` in `ordinary-day` has a median of 9 ms and a p99 of 4.5 s, against a target of 500 ms. About 6,000
  devices wake together when the run settles, which we take to be the cause.
- `bytes_per_empty_wake` (53 kB) and `catch_up_bytes_over_missing` (34) count a whole online period of about 30 s, with
  peers' wakes and liars' floods in it. They overstate the cost of the wake itself, by an amount that we did not measure.
