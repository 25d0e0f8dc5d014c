# A disk that was put back misses its own later deposit, if the counter is no higher than its own

State: open

**Found by** the simulator, in a scenario that was written for [another bug](W-a-newcomer-from-before-the-alarm-refills.md).

**How it showed.** A whole disk is copied. The device starts once more, saves a password, leaves it in the mailbox, and is killed. The disk is put back while the peers are off. It showed the old password, with no alarm.
That was so in 40 seeds of 40. Five tries on the real programs, with a copied home folder and no kill, all raised the alarm.

**Cause.** `OpenSlots` took its own slot for a sign only if the counter there was above the present one. The restored disk leases the same counters again, and signs a statement before it reads.

**Fixed so far.** Until a process has sent a deposit to a box, it asks for any slot of its own above the lease that it started from, and takes that for a sign. A lease is durable before anything is sent under it,
so no crash can leave such a slot. Nothing new is stored or sent, and no cost was measured. The scenarios `restored-to-an-equal-counter` and `restored-edits-before-it-reads` failed before.
`crashes-around-a-deposit-raise-no-alarm` guards against false alarms.

**What is left.** The restored disk first runs with a relay but no mailbox, and is then started again. Its lease then covers the forgotten deposit: 99 seeds of 100. A first run with no server at all does no harm.
The store cannot tell that from a deposit of its own that was under way at a crash.

**Not tried.** Storing, before each process's first deposit, the lease under which it deposits. That is a new field, and one more fsync on the way of an edit.

**Test.** `lab/sim/known/restored-runs-once-without-a-mailbox.txt`.
