# When thousands wake at once, a fork may not be flagged in time

State: fixed

**Found by** `lab/workloads/stale-mailbox.json` at full size, in one of [two runs](../full-size-runs.md). It is what was left of [the crowd's missed deadlines](H8-crowds-miss-the-deadlines.md).

**How it shows.** At the end thousands of devices wake together, and fill 32 cores. Two had not flagged `diverged` within 5 s of an exchange.

That run's record was not kept, and `stale-16` passes even on one core. To repeat it, give `stale-16` two cores, 400 vaults, 30 s with the clock's jumps at 12, 18 and 24 s,
64 edits a second with a `vault_zipf` of 0.3, and means of 5 s online and 60 s offline. That is far past what two cores can do: every such run also fails `converged`, before the fix and after.

**Cause.** The flag was late, not missing. A step compared the statements, stored the finding, sent its answers, and only then told the app.
Datagrams are written within the step, and on a starved machine a goroutine that loses its processor there may wait seconds for another.
Of 344 sends that took over a second, 127 mostly waited for the paths' lock, and the rest were held up inside it. Each of about 24,000 flags was raised by a step that heard that peer.

Our wrong guess, in several earlier entries, was the lab's reader. Nobody had timed the two parts separately.

**Fix.** `Core.Step` hands findings to the app as soon as they are on disk, before it sends anything. Each run below had 6,400 to 8,000 flags, on two cores of a busy machine.

| | Before | Flag first | And timed in the queue |
|---|---|---|---|
| From the write until the app's queue has the flag, p99 | 3.3, 3.4, 5.3 s | 0.4, 1.1 ms | 1.3, 1.2 ms |
| Flags for which that took over 1 s | 104, 112, 196 | 0, 1 | 2, 3 |
| Flags that the lab's reader then left there for over 1 s | 14, 4, 16 | 12, 26 | 7, 24 |
| Violations of `fork_flagged` | 28, 2, 66 | 1, 1 | 1, 0 |

**The check changed too,** in the last column. The reader waits behind a thousand other devices in its process: it once took 6 s over a flag that had been queued at once.
The lab now also empties an `Events` queue from within the step, and times a plain `diverged` there. The 5 s stay, and the flag must now also come before the device's next step.
We planted four faults in real devices, and each was caught: no flag on the first side, none on the second, a flag 6 s late, and one 1 s late, which is within the old rule.

**What is left.** A step can still lose its processor in the 30 microseconds between its write and its flag. Two of the three violations after the fix were that, in 30,000 flags.
The device sends and shows nothing of the step meanwhile. Judging by order alone would excuse them, but also a device that slept there, so we kept the time limit.

**Test.** `TestAForkIsFlaggedBeforeItIsAnswered` holds up every datagram until the app has the flag. It failed six times of six without the fix.
`TestAForkIsFlaggedInTheStepThatShowsIt` tests the checker's rule.
