# Where the crowd's targets stand

These are of `452d9a47`, on machines of 32 cores that did nothing else. They say what was gained, what was not, and what stands in the way.

| Measure | Before | Now | Target |
|---|---|---|---|
| `offline-week`: p99 of three runs, in s | 10.4, 9.6, 9.3 at `d0f3c830` | 9.3, 11.8, 10.7, with no violation | 7: **missed, with no gain** |
| Its commits; messages; checks for each device | 10.5; 45; 68 | 9.5 to 10.0; 41 to 44; 67 to 75 | 2; 16; 32: **missed** |
| The same on 20 cores | 14 and 16.5 s at `328f477d`, with one violation | 16.1 s, all delivered, no violation, 38 messages | messages within 1.2 times: met. Dials were not counted |
| `fleet-servers-die-full`: the slowest edit | 8.0, 4.5 and 25.5 s at `328f477d` | 0.24 s, and 0.56 at `17cee13c` | 10: met in those two runs |
| `fleet-silent-servers-hard`: the slowest wake | 10.0 s at `328f477d` | 13.8 s, and the same at `17cee13c` | 10: **missed** |
| [The whole storm](the-storm-once-more.md): p99 | 13.4 s with 0.8.0 | 3.9 s at `d73cad13` | 2: **missed** |
| [Idle devices beside an overload](bugs/ports-that-close-together-pass-for-a-crowd.md), in a model | 4.1 times the usual | 2.2 | 1.5: **missed** |
| [Load 4](idle-devices-in-a-crowd.md); [lost ticket keys](lost-ticket-keys.md) | never recovered | not in 180 s, in a model; about 255 s | 30 s: **missed** |

The runs of `offline-week` before and after were on different hosts, and not in turn. The later hosts kept the cores waiting for 100 to 230 s a run. A small loss is not ruled out.

## Slow links and loopback

Three runs each, in turn with 0.8.0 (`4a2f7737`). Each figure is a run's median. The other jobs of the manual were not run.

| | 0.8.0 | Now |
|---|---|---|
| An edit on four devices, on loopback, ms | 3.96, 4.03, 3.91 | 3.67, 4.29, 3.60 |
| A start with one missed edit, s; kB | 0.17; 8.3 | 0.17; **9.2 to 9.4** |
| A first sync, s | 1.35, 1.47, 1.48 | 1.47, 1.48, 1.50 |
| The same with loss; its worst | 1.82, 2.77, 1.96; 3.0 | 2.36, 2.11, 1.78; 4.4 |
| 2,200 records at 256 kbit/s, s; kB | 8.50, 8.43, 8.45; 253 | **9.09, 9.06, 9.08; 268** |

The last is 7% slower in every run, by its 15 kB more. Which change adds those was not traced.

## What stands in the way

- `offline-week` fills the processors for 30 s, and [no part of that work is large](what-a-step-costs.md#what-stands-in-the-way). Ordinary edits are about a third of the counts, so the floors are 5.6 commits and 42 checks. [A return needs about 22 messages](what-a-return-sends.md) with every promise kept.
- The slow wake beside silent servers was, in the one vault that was traced, a device with three mailboxes silent and three lying. It does not know that it is behind.
- Load 4 and lost keys have more work than a core can do in 30 s: [44 to 59 s](more-from-each-core.md#the-floor), and [130 s](lost-ticket-keys.md#the-floor).
