# C1. Three tests failed once each on a busy machine

State: fixed

**Found by** running all tests four times, beside a second run on two cores. Two of the four passed.

| Test | What happened | Done |
|---|---|---|
| `TestSyncWaitsForAConfiguredPeerThatIsSlowerThanTheMailbox` | One `Sync` ended without the edit | It was a [fault of the product](W2-sync-ends-before-a-links-first-answer.md), now fixed. The test has a single `Sync` again |
| `TestScripts/killed` | In the same run, a daemon did not answer for 5 s, and `sync` exited 4. It was a fault of the product | [Fixed](H5-a-transfer-waits-for-a-killed-process.md) |
| `TestEachMeasurementRunsAgainstARealRelay` | The relay was charged no processor time in a window of 250 ms, so a rate was missing | The window is 1 s |

The longer window has had its [second reading](../changed-tests.md). The two faults of the product have their own tests.
