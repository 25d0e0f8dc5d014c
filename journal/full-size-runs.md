# The large runs with datagrams

Every run after [the first four of `offline-week`](crowd.md), in order for each workload, but for one early `stale-mailbox` that is told there. Each is one run on a fresh machine of 32 cores. Only the two of `ordinary-day` at `4e019541` and `22f47cc`, and of `relay-storm` at `b8b7b454` and `22f47cc`,
took turns on one machine. "Taken" is the processor seconds that the host took away. Times are p99.

| Workload | Commit | Taken | Result | Violations |
|---|---|--:|---|---|
| `offline-week`: path back | `a185f705` | 16 | 30.4 s; 75 ms for each device, with servers | 871 |
| | `c4e71ae9` | 4,841 | never caught up; profiled | 229,248 |
| | `26e76d5d` | 115 | 11.7 s; 65 ms; profiled | none |
| | `968eece1` | 8 | 9.6 s; 58 ms | none |
| | `f3661780` | 38 | 9.3 s; 61 ms | none |
| `stale-mailbox`: a wake during the run; at its end | `c1d00909` | 6 | 0.76 s; 12.8 s | none |
| | `f3661780` | 31 | 0.62 s; 12.9 s. The busiest vault woke once in vain | [2](bugs/a-mass-wake-flags-a-fork-late.md) |
| `relay-storm`: an edit before; with no relay; after | `aced9cc9` | 216 | 596 ms; 6.5 s; 10.7 s | none |
| | `b8b7b454` | 328 | 560 ms; 2.6 s; 3.4 s | none |
| | `22f47cc` | 38 | 7.7 ms; 0.55 s; 1.7 s | none |
| | `4e019541` | 23 | 7.4 ms; 1.44 s; 1.65 s | none |
| | `f3661780` | 22 | 6.5 ms; 1.08 s; 1.43 s | none |
| `total-outage`: path back | `aced9cc9` | 52 | 10.7 s | none |
| | `72570a38` | 9 | 5.9 s; but a mailbox is back only after 24 s | none |
| `ordinary-day`: an edit; a wake | `aced9cc9` | 900 | 176 ms; 7.2 s | none |
| | `4e019541` | 53 | 45 ms; 3.3 s | none |
| | `22f47cc` | 16 | 37 ms; 4.4 s | none |

[The first runs of the fleets](light-devices.md#the-events) are with their design. These came later.

| Workload | Commit | Taken | Real devices | Light devices |
|---|---|--:|---|---|
| `fleet-breach-day` | `968eece1` | 653 | an edit 122 ms; a removal 54 ms; an import 1.04 s | 5 million dials failed, and 20 were behind at the end. Not traced |
| `fleet-sudden-storm` | `72570a38` | 31 | 3.85 s, and 16.1 s at most | 7.05 s, and 23.7 s at most |
| `fleet-servers-die` | `72570a38` | 37 | an edit 159 ms | 57 requests went unanswered |

None of the three had a violation. The first and the last were made lighter after their first runs had collapsed in the warm-up.

## The code of 0.6.0

One run each, of `2b950cb9` or of `d689d5b5`, which differs only in documents. The checks of [forks](bugs/a-mass-wake-flags-a-fork-late.md) and of [forgeries](which-forgeries-arrive.md) had been replaced. None had a violation.

| Workload | Taken | p99 |
|---|--:|---|
| `offline-week`: path back | 6 | 9.6 s; 61 ms for each device, with servers |
| `stale-mailbox`: a wake during the run; at its end | 44 | 0.66 s; 13.7 s. The busiest vault woke once in vain |
| `relay-storm`: an edit before; with no relay; after | 6 | 6.7 ms; 1.06 s; 1.44 s |
| `total-outage`: path back | 4 | 5.7 s; a mailbox is back after 24 s |
| `ordinary-day`: an edit; a wake | 1,113 | 275 ms; 5.7 s, on another machine |

## What they say

- **Order mattered more than cost.** `offline-week` went from 21 s to 9 s on about a sixth less processor time.
- **A calm day is dearer than before datagrams.** The whole run of `ordinary-day` took 4,779 processor seconds for `22f47cc`'s 4,063, and `relay-storm` 3,731 for 3,044. That includes the lab, which has changed too.
- **The margin is under two.** When the host took over half of the machine, the return collapsed. About a third of the machine went to handshakes, dials and closes, and a device opened nine envelopes in 70 s.
  That run also had 310 of `no_loss`, and two of `authentic`. The three that we read were edits refused by a device that had not yet started, and the two were forgeries that had not all been logged. Waits have been lengthened since, and no run has been so starved again.
- **Single runs mislead.** `fleet-servers-die` gave 1.32 s where the host took 394 s, and 159 ms where it took 37. Two changes lie between those, and we cannot say which of the three mattered.
