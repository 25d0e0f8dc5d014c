# The year benchmark waited for a password that its device could not get

State: fixed

**Found by** a model tester, who repeated the tests: `TestEveryBenchmarkRuns/year` hung in 45 of 120 runs.

**Cause.** Four devices take a turn each day, and then the second is started offline and timed until it shows record 0's newest password.
If the third or fourth had changed that record, the wait never ended. Which records change was left to an unseeded generator.

**Fix.** The device is timed until it shows the password of its own last turn. Every choice of record, device and pause in the benchmarks now comes from `--seed`.
A seed alone would have hidden the fault.

**Test.** `TestADeviceIsWeighedWithThePasswordThatItLastSaw` has two records, so every turn changes record 0. It hung before the fix.

**Cost.** None: the product is unchanged.
