# A slow clock lets the earlier of two recoveries win

State: open

**Found by** a model tester (leads): `slow-clock-voids-later-recovery`.

**How it shows.** The owner recovers on one machine, loses that too, and recovers from the same backup on a second, whose clock is a day slow. When they meet, the lost machine is the only one that is paired.
A fast clock in the earlier recovery does the same. The device that loses raises `removed`, and one more recovery there stands.

**Cause.** `takenOver` in `internal/membership/roster.go` orders two recoveries that have not seen each other by the clocks of the machines that ran them.

**A fix that was undone.** A recovery whose clock was behind a time at which its own copy had stored something was marked undated. It voided every admission that did not name it, so both sides stayed paired, apart, and raised `contested`.
(Pairing the other folder again at first brought its takeover along, and then nobody was paired.) But then an undated recovery [yields to no later one](S2-one-fast-edit-keeps-a-stolen-recovery-paired.md), and its NAS stays with the thief.

**Why it is open.** Better evidence of a slow clock would not help. "The earlier was slow, the later right" and "the earlier was right, the later slow" give the same bytes, and only the first comes out right by the times.
Any rule that leaves the slow side paired breaks that one. If neither ever yields, a NAS goes on syncing with a stolen laptop even with right clocks. Suspending both sides would be safe only if each still reached the other's devices afterwards,
which a suspended device does not. These were reasoned, not run.

**Tests.** `lab/sim/known/slow-recovery.txt`, and `slightly-slow-recovery.txt` for a clock that nothing shows to be slow.
