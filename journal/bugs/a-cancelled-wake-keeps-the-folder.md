# A cancelled `ReceivePush` returns before it has let go of the folder

State: open

**Found by** a model tester, on the real programs.

**How it shows.** An app cancels the function `ReceivePush`, waits for it to return, and calls `Open`. That fails with `ErrInUse`: beside a slow push service, still a second later.

**Cause,** by a reading. `Wake` returns when its context ends, without waiting for the work. `Close` then sends the pushes that it owes before it frees the files.

**Fix.** None was tried. One idea: close the files before returning.

**Test.** `TestACancelledWakeHasLetGoOfTheFolderWhenItReturns`, expected to fail. It holds up one step of the device, in place of the push service.
