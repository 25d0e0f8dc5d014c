# A slow clock lets the earlier of two recoveries win

State: open

**Found by** a model tester (leads): `slow-clock-voids-later-recovery`.

**How it shows.** The owner recovers on one machine, loses that too, and recovers from the same backup on a second, whose clock is a day slow. When they meet, the lost machine is the only one that is paired.

**Cause.** `inTime` in `internal/membership/roster.go` orders two recoveries that have not seen each other by the clocks of the machines that ran them.

**Tried.** Nothing yet.

**Test.** `lab/sim/known/slow-recovery.txt`.
