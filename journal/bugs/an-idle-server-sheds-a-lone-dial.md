# An idle server shed a lone dial

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A daemon's UDP had just been blocked, and its only mailbox was idle with 9 of 12 connections in use. An edit took 29 to 45 s. On 0.6.0 it took 27 s at most.

**Cause.** [Shedding](../shedding-dials.md) began at three quarters full, with no strain and no crowd. The device's wait of 11 to 22 s came on top of the time that it took to notice.

**Fix.** A server that is nearly full, and not behind, takes 32 such dials a minute and sheds the rest.

**Rejected,** by reasoning. Shedding only while behind would let a crowd's dials fill the server again.

**Test.** `TestAnIdleServerThatIsNearlyFullTakesALoneDialThatCanWait`.

**Cost.** A crowd gets 32 more handshakes a minute. The fleets were not run again.

**What is left** is [the same wait beside a server that is overloaded](a-shed-dial-makes-an-edit-late.md).
