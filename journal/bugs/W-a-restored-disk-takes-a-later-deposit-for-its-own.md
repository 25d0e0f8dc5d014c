# A disk that was put back misses its own later deposit, if the counter is no higher than its own

State: open

**Found by** the simulator, in a scenario that was written for [another bug](W-a-newcomer-from-before-the-alarm-refills.md).

**How it shows.** A whole disk is copied. The device starts once more, saves a password, leaves it in the mailbox, and is killed. The disk is put back while the peers are off. It shows the old password, with no alarm.
That was so in 20 seeds of 20, and in none with one more start before the edit. Five tries on the real programs, with a copied home folder and no kill, all raised the alarm.

**Cause.** `OpenSlots` takes its own slot for a sign only if the counter there is above the present one. The restored disk leases the same counters again, and signs a statement before it reads.

**Not tried.** Comparing with the lease that the process started from, for a slot that this process has not written. That would not cover a disk that has started several times out of reach, and must not alarm after a crash.

**Test.** `lab/sim/known/restored-to-an-equal-counter.txt`.
