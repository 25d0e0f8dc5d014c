# C1. Tests that a stall of the disk failed

State: fixed

**Found by** a model that ran each test on a real clock by itself, after [CI had met a stall](C1-sync-gives-up-on-a-busy-disk.md). At one random moment, either every `fsync` of the test's
processes was held for 8 s (`strace` attached, with `inject=fsync,fdatasync:delay_exit`), or all of them were stopped for 8 s. There were about 2,300 runs, at a load near 100.

**The main cause.** A mailbox that stops gives its disk 4 s, as the manual promises, and then returns an error. Every test that had a mailbox required none, so a stall failed whichever was ending.
Tests that are not about that limit now set `CloseWithin` to a minute. The programs keep 4 s.

## Changed tests

| Test | Was | Is |
|---|---|---|
| the root package's servers; `run` and `TestHealthMetricsWebSocketAndDrain` in `servercmd`; the liar's server | a mailbox had 4 s to close or to heal | a minute |
| `wakeOffline`, in five tests of pushes | a wake had 4 s, after which it went on holding the folder | the minute of any other call. `TestAWakeReturnsAtItsDeadlineWhateverHangs` checks the deadline |
| `TestDaemonStepsAsideAndReturnsLocked` | the daemon had 2 s to start | a minute |
| `TestSyncThatAFailedWriteCutsShortSaysSo` | its fault came at the next commit, and a timer's commit before the round made the whole package panic | at the first commit that is online |
| the fleet's `usable` | a device that took 5 s to restart had "refused an edit" | 15 s, then put back to 5 s, since it is a fault test's limit. A stall there still fails the run |
| `TestAProxysIdleLimitIsLearnt` | three routes had 10 minutes to learn a limit of 100 s, and it failed 4 times in 400 with no stall | ten times the limit. The quiet hour that follows is unchanged |

The last runs on a virtual clock. A close has the other routes pinged, so they may learn one after another, and six closes take just over 10 minutes.

**Wrong guess.** That each route needs exactly two closes. A check of that failed dozens of times in 800 runs.

## What can still fail

- `TestRestoreToWithinARestore`, if a stall covers its first seconds: it then has no sample of an edit's delay.
- Stopping all processes, but not the disk alone, failed these once each: `TestSyncAfterARemovalWaitsForTheMailboxesThatPeersKnow`, `TestAMailboxThatAPeerHasLeftCountsOnlyOnceItFollowsAgain`,
  `TestAFalsePublisherMovesNobody` and `TestScripts/pairing`. In each a round ended with an error, on the safe side. The causes were not traced.
- Three transcripts stop real mailboxes and require exit code 0, so a stall at that moment would fail them. No run hit it.
- `TestScripts/editor_signals` fails under `nohup`, which makes it ignore the hang-up that it sends.

**Cost.** None to the product. One test of pushes takes 25 s, since its wakes now run to their own end.
