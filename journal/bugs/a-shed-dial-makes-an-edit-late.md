# A shed dial makes an edit late

State: open

**Found by** a model tester, on the real programs.

**How it shows.** A daemon's UDP has just been blocked, and its only mailbox is idle with 9 of 12 connections in use. An edit took 29 to 45 s. On 0.6.0 it took 27 s at most.

**Cause.** A price of [shedding dials](../shedding-dials.md), which begins at three quarters full with no strain. The device's wait of 11 to 22 s comes on top of the time that it took to notice.

**Tried.** Nothing yet. The wait could be bounded by the time since the server was last heard. Shedding stays, since without it a crowd's edits were later still.

**Test.** `TestAShedDialDoesNotStretchThePromise` in `internal/sync/courier`, expected to fail. News takes 39 s on its fake clock.
