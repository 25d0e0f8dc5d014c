# What the fixes cost

Each [bug's file](bugs/README.md) has its own cost. These measurements cover several, against 49c67af.

## An edit

`keystead-lab bench edit --count 600 --settle 30ms`, on a quiet machine of 32 cores, the two builds in turn. Five devices, with fsync. Each figure is one run.

| Build | p50, ms | p99, ms | Bytes an edit |
|---|---|---|---|
| 49c67af | 3.97, 3.71, 3.54 | 6.45, 5.72, 5.47 | 14,551, 14,606, 14,734 |
| 2dd9168 | 3.90, 3.54, 3.79 | 6.12, 5.70, 5.94 | 14,579, 14,696, 14,476 |
| 49c67af, an hour later | 3.56, 3.07, 3.01 | 5.53, 5.40, 5.04 | 14,566, 14,678, 14,654 |
| 4393473, beside that | 3.37, 3.05, 3.49 | 5.12, 6.09, 6.06 | 14,618, 14,643, 14,703 |
| 49c67af, a third time | 4.16, 3.73, 3.38 | 6.58, 5.93, 5.55 | 14,621, 14,492, 14,455 |
| 328fc77, beside that | 4.21, 3.75, 3.66 | 6.96, 6.02, 5.74 | 14,790, 14,659, 14,702 |
| 49c67af, a fourth time | 3.35, 3.44, 3.16 | 5.44, 5.53, 5.05 | 14,572, 14,633, 14,621 |
| 4a8f31f, beside that | 3.56, 3.32, 3.40 | 5.77, 5.25, 5.35 | 14,696, 14,686, 14,807 |
| 49c67af, a fifth time | 3.23, 3.29, 3.21, 3.36 | 5.78, 5.26, 4.82, 5.29 | 14,703, 14,584, 14,668, 14,620 |
| 6987954, beside that | 3.47, 3.59, 3.37, 3.97 | 5.27, 6.03, 5.41, 6.65 | 14,720, 14,671, 14,738, 14,688 |
| 49c67af, a sixth time | 3.50, 3.54, 3.69 | 5.50, 5.35, 5.83 | 14,681, 14,678, 14,609 |
| dca3996, beside that | 3.89, 3.91, 3.78 | 6.61, 5.93, 6.23 | 14,694, 14,786, 14,710 |

In the sixth set p50 is 10% higher and p99 13%, both above 49c67af's range. The [slow links](figures-of-0.5.0.md#headline-figures) beside it are within 1%; a start with 1,000 missed edits took 1.52 s against 1.43, and sent a quarter more bytes up.
In the fifth set the median of p50 is 8% higher (3.53 ms against 3.26) and processor time 7%, both above 49c67af's range. It was not traced to one fix.
In the first four, the medians of p50 lie inside that range. In the fourth the whole run took 7% longer and used 3% more processor time, both above that range. In the second set p99 is 12% higher, outside its range; three runs do not show whether that is real. This is the library's path. A `set` from a pipe waits 5 ms longer, and opening a vault checks its store first.

## Real links

Of 17 outside checks of bytes and time on shaped links, 16 were within their limits at a83287f. The other is an edit with two of five devices online, and the three minutes after it:

| Build | kB, limit 35 |
|---|---|
| 49c67af | 32 |
| the parent of f9e76ab | 31 |
| f9e76ab, which stops believing a mailbox's notices ([H2](bugs/H2-a-deposit-is-believed-unserved.md)) | 70 |
| three later builds, four runs | 69, 67, 72, 74 |
| 4a8f31f | 71 |

The simulator shows only 38 kB for the same. I did not trace the gap. My guess is that the second device's read brings the heads of all absent peers, which now write their slots as they leave; the simulator's devices stop without that.

## Idle devices

Calling an absent peer every 26 s ([H5](bugs/H5-devices-stop-asking.md)) took an idle daemon from 14 to 115 kB an hour while a peer is offline, against a budget of 20.
With eleven servers and a peer away, a model tester measured a wake at 19.8 kB, against 9.3 kB for 49c67af.

## Crowds

`offline-week` uses 21% more processor time, and misses 5,093 deadlines against 885 (medians of three). An online device holds up to 11 connections where it held 5. [H8](bugs/H8-crowds-miss-the-deadlines.md) has the runs.

## The last proof

All of this ran at 5e32839. One product change followed: [a shorter wait was undone](bugs/W2-a-short-sync-never-meets-a-stranger.md).

| Check | Result |
|---|---|
| Records under load, by a model tester that wrote none of the code | 49 runs, about 2,000 faults. No value was lost, invented, rolled back or falsely called synced. Three runs on distant links [were late](bugs/H5-late-on-slow-paths.md#chunks-that-came-late). Fourteen more were flagged, and put down to the harness or to documented waits |
| Upgrades of real folders, backups and mailbox stores of both releases, one device at a time | 16 histories, no violation |
| Power cuts and kills during `join`, `recover` and `renew` | 8 kinds, no violation |
| All 63 fuzzers, 20 s each | no failing input |
| The simulator | [14 failures in about 22,000 runs](bugs/remainders-from-long-sweeps.md#the-last-sweep) |
| Five workloads of 20,000 devices | [two fail](bugs/H8-crowds-miss-the-deadlines.md) |

## Agreement, exact cuts and the roll

The same benchmark of an edit, against 22f47cc, on a quiet machine of 32 cores, the two builds in turn. It covers those three rules, the version gate, six mailboxes and the local fixes together, and none by itself.

| Build | p50, ms | p99, ms | Bytes an edit |
|---|---|---|---|
| 22f47cc | 3.20, 3.32, 3.09 | 5.07, 5.31, 5.02 | 14,653, 14,751, 14,636 |
| fde6a20 | 3.34, 3.50, 3.20 | 5.58, 5.43, 4.84 | 14,673, 14,660, 14,695 |

The median of p50 is 4% higher and that of p99 7%, both just above 22f47cc's range. The whole run took 13% longer, and 5% more processor time. None of it was traced.

### 20,000 devices

Single runs on 32 cores, which were shared with other tenants to a degree that changed from run to run. "Waited" is how long those cores waited for their host, in all.

| Workload | Build | Waited, s | Violations | Wake to current, p99 |
|---|---|---|---|---|
| `ordinary-day` | 2b5f088 | 821 | none | 11.7 s |
| `total-outage` | 2b5f088 | 506 | 1 `converged` | not noted; a path's return took 16.4 s |
| `stale-mailbox` | 2b5f088 | 1,468 | 1,622 `converged`, 72 `fork_flagged` | 30 s |
| `stale-mailbox`, on another machine | 22f47cc | 348 | 28 `fork_flagged` | 15.3 s |
| `stale-mailbox`, just after that | 811f9c8 | 133 | 5 `fork_flagged` | 13.1 s |

None had a `no_loss`. The first `stale-mailbox` looked like a cost of the six mailboxes, so it was run again beside 22f47cc. The violations follow the wait and not the build, but one run each cannot show that the new rules cost nothing.
`total-outage` had no violation at 5e32839. The `fork_flagged` were not traced, and `relay-storm` and `offline-week` were not run.

## From 0.6.0 to `7cf3b5e7`

`keystead-lab bench edit --count 200` and then `bench join --count 3`, with `a275872a` in turn, three times each on 32 quiet cores.

| | `a275872a` | `7cf3b5e7` |
|---|---|---|
| An edit on four other devices, p50 in ms | 3.66, 4.22, 4.47 | 3.74, 4.72, 5.21 |
| p99 | 6.51, 7.12, 7.74 | 5.73, 6.86, 8.95 |
| Its bytes | 14,481, 14,463, 14,609 | 14,589, 14,604, 14,600 |
| A new device with 3,000 records, p50 in ms | 79, 86, 100 | 81, 93, 94 |
| Both commands with their set-up, in seconds | 19.9, 19.3, 21.2 | 22.3, 24.3, 24.2 |
| Their processor seconds | 16.9, 18.4, 20.0 | 21.1, 25.2, 25.3 |

The last two rows are worse, and we have not traced why. The pauses between edits were random before and are seeded now, so the waits differ. The large workloads were not compared.

## Large runs of 0.7.0 in the making

Each pair took turns on one fresh machine of 32 cores, three runs each, given in order. "Taken" is the processor seconds that the host took away.

| `offline-week` | Taken | Path back, p99 and most, s | An edit, most, s | A device's own time, ms | Violations |
|---|---|---|---|---|---|
| `a275872a` | 62, 17, 16 | 10.2, 9.6, 9.4; 18.6, 22.0, 18.0 | 14.8, 13.9, 10.7 | 50.0, 47.8, 46.3 | none |
| `94607f0d` | 23, 10, 6 | 10.3, 9.6, 10.0; 20.0, 17.0, 21.7 | 11.9, 22.5, 10.7 | 50.1, 46.6, 48.1 | none |

That commit has only the first of the fixes of stalls, and not the tests of idle connections or the far mailboxes.

| `fleet-servers-die-full` | Taken | An edit, p99 and most, s | `converged` |
|---|---|---|---|
| `a275872a` | 244, 10, 22 | 1.03, 0.55, 1.93; 47, 38, 59 | 2, 7, 24 |
| `032bdfe6` | 122, 12, 6 | **28.1**, 0.17, 0.16; **58**, 2.2, 2.0 | **41**, 0, 0 |

This is the workload as it was before it was [made lighter](full-size-runs.md), with the slower warm-up that came then. No warm-up collapsed, and no light device was behind at the end.
In all six runs the living mailbox reached its limit of 18,848 connections, so the late edits are probably [that bug](bugs/a-storm-fills-a-mailbox-with-connections.md). None was traced. Only the start of each report's list of violations was read.

| `stale-mailbox` | Taken | Wake to current, p99 and most, s | An edit, most, s | A device's own time, ms | Violations |
|---|---|---|---|---|---|
| `a275872a` | 10, 22, 30 | 11.9, 11.5, 10.9; 24.9, 16.4, 20.6 | 1.56, 0.95, 0.83 | 112, 113, 112 | none |
| `9594ac0c` | 30, 5, 28 | 13.6, 12.4, 13.1; 18.4, 16.6, 18.0 | 1.14, 1.62, 0.82 | 122, 120, 122 | none |

This commit tests every idle connection and watches the far mailboxes. A device costs 9% more, and the p99 of a wake is 1.6 s later, on a machine that the run keeps over 90% busy for half a minute.

| `fleet-servers-die-full`, again | Taken | An edit, p99 and most, s | Unanswered, thousands | `converged` |
|---|---|---|---|---|
| `a275872a` | 126, 7, 35 | 5.1, 0.73, 9.6; 57, 42, 58 | 984, 231, 229 | 14, 24, 20 |
| `e7eaab1a` | 28, 26, 63 | 0.56, 2.0, 0.25; 24, 41, 45 | 14, 40, 35 | 0, 6, 8 |

This commit [sheds dials](shedding-dials.md). That is better, and [not yet within the promise](bugs/a-crowd-is-late-or-collapses.md). No run had a violation of another kind, or a light device behind at the end.

## From 0.6.0 to `6a8fe5fe`

In turn, three runs each on 32 cores. The host took 567 s from the first `relay-storm` of `a275872a`, and 250 s from that of `6a8fe5fe`.

| | `a275872a` | `6a8fe5fe` |
|---|---|---|
| `bench edit --count 600 --settle 30ms`, p50 in ms | 3.74, 4.01, 3.56 | 4.09, 4.20, 3.99 |
| p99 | 6.05, 6.64, 5.79 | 6.02, 6.23, 6.21 |
| Its bytes | 14,786, 14,738, 14,707 | 16,118, 16,111, 16,104 |
| `bench join --count 3`, p50 in ms | 85, 79, 77 | 88, 79, 87 |
| That command with its set-up, in seconds (not traced) | 10.4, 10.3, 10.2 | 13.2, 13.0, 13.1 |
| `relay-storm`: an edit, p99 in s | 2.05, 1.08, 1.35 | 1.78, 1.51, 1.24 |
| The most | 4.45, 4.19, 3.19 | 7.01, 3.92, 5.20 |
| Violations | none | none |

## The fixes of 0.8.0

In turn, three runs each on 32 quiet cores. The changes were not timed one by one, and no fleet was run.

| | `9a759ccc` | `0eb50250` |
|---|---|---|
| `bench edit --count 300 --settle 30ms`, p50 in ms | 4.68, 4.66, 4.32 | 4.57, 4.63, 4.54 |
| p99 | 6.77, 7.20, 7.04 | 7.17, 6.43, 6.73 |
| Its bytes | 15,822, 15,823, 15,812 | 15,822, 15,821, 15,820 |
| `bench join --count 3`, p50 in ms | 95, 103, 92 | 105, 104, 98 |
