# A cancelled `ReceivePush` returns before it has let go of the folder

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** An app cancels the function `ReceivePush`, waits for it to return, and calls `Open`. That fails with `ErrInUse`: beside a slow push service, still a second later.

**Cause,** by a reading. `Wake` returns when its context ends, without waiting for the work. `Close` then sends the pushes that it owes before it frees the files.

**Fix.** Only the deadline makes `Wake` return before its work has ended. The closing waits for no push once the context has ended.

**Tests.** `TestACancelledWakeHasLetGoOfTheFolderWhenItReturns` and `TestACancelledWakeWaitsForItsWorkUntilTheDeadline`. Both failed before. The first used to hold up a step until the call had returned, which no fix could pass. The second forces that order on a simulated clock.

**Cost.** A cancelled call returns later, by the time that closing takes. A push that it still owed waits for the next start.
