# The last runs of 0.8.0 on many machines

**Questions,** written before the machines were borrowed.

1. Do the five promises hold for 20,000 real devices and 150 servers, some lying, when machines really lose power? It was last run at `5a313511`, before the version gate, compressed bulk, the new list and the backlog's supplier.
   Their vaults need 130 GB of disk, and one machine cannot drop what was written without fsync.
2. Does the storm hold when its mailboxes really lose power, and what do the last changes gain there? [Earlier runs](where-the-storms-time-goes.md) only killed them, and each had other hosts. So old and new code run in turn on the same machines, at three fortieths of the event.

## 20,000 devices and 150 servers

`many-machines` ran twice, each time on 54 fresh machines in three sites that were 80 to 150 ms apart, with 0.5% loss. Every relay was down for ten minutes. Four device machines and three mailbox machines lost power, two machines were paused for 20 s, and six were cut off for 70 s.

| p50; p99; maximum | `0e7401e0` | `94bad39d` |
|---|---|---|
| Edits; undelivered | 15,541; 0 | 15,541; 0 |
| An edit to a peer | 75 ms; 0.97 s; 27 s | 78 ms; 81 s; 254 s |
| The same, in the last 90 s | 78 ms; 0.41 s; 4.6 s | 72 ms; 1.1 s; 7.7 s |
| From a path's return until current | 1.9; 13; 14 s | 2.8; 31; 45 s |
| Violations | none | **1,002:** 943 `converged`, 21 `fork_flagged`, 38 `no_loss` |

**The second run is spoilt, and was not repeated.** We gave it 2.5 minutes to write its vaults, where the manual asks for three, and two machines took 326 and 147 s. Their devices counted as running before they were.
The report spells out 109 violations, and 109 of those name a device of those two machines. The `no_loss` that we read are saves that such a device refused. We did not read the rest, so **the release's code has no clean run at this size.**
It had no violation of `synced`, `authentic` or `monotonic`. In the first run one save itself took 28 s, which we did not trace. A path's return took 6.1 s at p99 at `5a313511`, on other machines.

## The storm, with real power cuts

Three fortieths of the event ran six times on the same 47 machines, in turn without and with [the changes against an overload](a-storm-that-ends.md). Two of the six mailboxes' machines were cut off and lost power 3 to 7 s into the return. That was 3 s later in the first run with the changes than in its pair.

| | Without | With |
|---|---|---|
| Real devices' return, p99 in s | 2.21, 1.78, 1.60 | **1.15, 1.36, 0.94** |
| Their worst | 4.4, 3.9, 3.8 | 2.9, 3.7, 2.9 |
| Light devices' p99 | 2.2, 5.0, 3.9 | 3.0, 4.4, 1.6 |
| Their worst; those still behind | 34, 30, 35; 1, 0, 2 | 21, 22, 21; none |
| Their edit is stored: p50; p99 | 8.4, 5.9, 8.8; 37, 31, 34 | 4.6, 5.2, 3.0; 18, 21, 10 |
| Datagrams; dials for each | 63, 59, 59; 10.5, 9.6, 9.5 | 53, 52, 48; 8.2, 8.0, 7.3 |

The limit for one return is 0.12 s, or 0.32 without UDP. In the first run with the changes, half of the light devices were current 5.4 s after the first return, 90% after 9.6 and the last after 28, against a limit of 10.3.
Until the 90%, the median mailbox ran for 0.58 of a core, waited for one for 0.29, and dropped 32,000 datagrams a second of 44,000. So the mailboxes are still what stands in the way, and idle devices still dial them 30 s later. The lab's own timers were 0.2 to 0.8 s late at p99.

**A fault of the lab.** The runs followed each other closely, and slower machines compared their clocks with the next run's. The two reports that we first made so had 154 and 380 violations.
We dropped those 29 comparisons, all made after their run's end, and judged all six records: none has a violation. The timekeeper now answers only its own run.
