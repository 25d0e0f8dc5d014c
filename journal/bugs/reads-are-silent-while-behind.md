# A device that knew it was behind gave old passwords in silence

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** `status` said that a peer had 31 changes not yet here. `get`, `run`, `audit` and a `Reader` gave the old password with no warning, and `export` wrote 1 record of 31 and exited 0.

**Cause.** Each client had its own list of reasons for doubt. Only those of `sync` and the browser knew of a peer that is ahead.

**Fix.** All use [one account](../one-account-of-doubt.md). An export in doubt exits 7, and replaces no file.

**Test.** `TestADeviceThatIsBehindSaysSoEverywhere`; against false doubt, `TestBeingOfflineOrUnansweredIsNoDoubt` and `TestAnEditIsComingOnlyWhileNothingHasFailedToBringIt`.

**Cost.** An export waits up to 10 s for what is being fetched. A listing makes one more call.
