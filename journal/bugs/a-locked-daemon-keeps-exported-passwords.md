# A locked daemon kept a password from an export

State: fixed

**Found by** a model tester (clients and connectors), on the real programs.

**How it showed.** After `unlock`, `export` and `lock`, a whole password was in the daemon's memory in 4 locks of 30, and in 7 of 90 when that was repeated.

**Cause.** Each lay in what looked like saved vector registers. Go preempts a goroutine by a signal, at which the kernel copies the registers to a stack that is never freed.

**Fix.** The commands that start themselves again with `clobberfree` also set `asyncpreemptoff`. With that setting, the same program kept none in 90 locks. Builds for Windows and apps are unchanged, and were not searched.
Two like mistakes were found by reading, and have no test of their own: a session's read buffer kept its last request, and no collection followed a password generated while locked.

**Test.** `TestALockedDaemonKeepsNoPaperKey` checks only that the daemon has the setting, since a remnant comes by chance.

**Cost.** A loop that calls no function can now delay a collection. That was not measured.
