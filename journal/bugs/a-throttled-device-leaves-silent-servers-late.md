# A device that seldom gets its processor leaves silent servers late

State: open

**Found by** a model tester, on the real programs, after [the fix for a crowd](../starved-devices.md).

**How it shows.** Two daemons use three relays and three mailboxes. One is stopped for 3.8 s of every 4. All servers but one relay then fall silent. An edit took over 30 s in 10 of 22 runs: mostly 32 s, and once over 70. With 0.8.0 the worst of 22 took 25 s. The machine's load was about 200.

**Cause,** by reading. Each 4 s count as about 0.6 s on the timeouts' clock, so every wait for a silent server is that much longer.

**Why the fix stays.** Without it, a crowd on a full machine misses the 30 s thousands of times. Not tried: counting the whole wait when the device has emptied its queue meanwhile.

**Test.** None. The simulator and the virtual clock have no run queue.
