# A device that seldom gets its processor leaves silent servers late

State: fixed

**Found by** a model tester, on the real programs, after [the fix for a crowd](../starved-devices.md).

**How it showed.** Two daemons use three relays and three mailboxes. One is stopped for 3.8 s of every 4. All servers but one relay then fall silent. An edit took over 30 s in 10 of 22 runs: mostly 32 s, and once over 70. With 0.8.0 the worst of 22 took 25 s. The machine's load was about 200.

**Cause.** The meter took a stop for a queue. Each 4 s counted as about 0.6 s on the timeouts' clock, and the scheduler also lengthened its waits as for a crowd.

**Fix.** After a pass that began late, the clock stands still only until the device has read what came meanwhile. A second pass follows 10 ms later. If that is through within 100 ms of the first one's start, there was no queue, and the whole pause counts.
Time that may yet prove to be a pause is no sign of a crowd.

| Build | Runs | Over 30 s | Over 16 s | Worst, s | Other work on the four cores |
|---|--:|--:|--:|--:|---|
| 0.8.0 | 6 | 0 | 0 | 9 | a compiler |
| Before | 6 | 4 | 4 | 40 | a compiler |
| The pause counts, but is a sign of a crowd | 20 | 0 | 5 | 29 | a compiler, for six |
| And timers wait for the second pass | 14 | 0 | 2 | 24 | none |
| The pause counts, and only a device that is behind waits longer | 22 | 0 | 0 | 12 | none |
| And timers wait for the second pass | 22 | 0 | 1 | 24 | none |
| **The fix** | 22 | 0 | 2 | 29 | a compiler, and tests |

Making timers wait gained nothing clear, and is `timers-wait-for-a-pauses-verdict.patch` in [lab/trials](../../lab/trials/README.md).
The rule that only a device which is behind waits longer cost the simulator's starved crowd 7% more dials, over 40 seeds. With the fix, that crowd's counts are as they were.

**The starved crowd,** 600 real devices. Each pair ran side by side on four cores.

| Build | Cores | Violations: before | after | Undelivered: before | after |
|---|--:|--:|--:|--:|--:|
| Only a device that is behind waits longer | 0.45 | 319; 1,929; 2,512 | 184; 1,719; 2,208 | 0; 300; 612 | 0; 193; 405 |
| | 0.3 | 4,922; 6,012 | 6,002; 6,740 | 1,573; 2,211 | 2,387; 2,875 |
| **The fix** | 0.4 | 7,724 | 8,011 | 3,651 | 3,834 |
| | 0.3 | 5,903; 7,215 | 5,873; 7,710 | 2,519; 3,248 | 2,584; 3,566 |

The cores were shared with other work, and rounds differ far more than builds. With the fix, violations are between level and 7% more, and 3 to 10% more is undelivered. Three pairs cannot tell that from noise, and none of them had room to deliver everything.

**Cost.** A request that goes out in the first 10 ms after a pause looks as old as the pause, so it may be repeated. A throttled device whose processor is also busy when it does run is still taken for starved, and 29 s leaves little room.

**Test.** `TestAPauseCountsOnceAllThatCameMeanwhileHasBeenRead` and `TestTimeInAQueueNeverCounts`, in `host/stall`.
