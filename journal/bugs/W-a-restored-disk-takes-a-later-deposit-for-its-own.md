# A disk that was put back misses its own later deposit, if the counter is no higher than its own

State: fixed

**Found by** the simulator, in a scenario that was written for [another bug](W-a-newcomer-from-before-the-alarm-refills.md).

**How it showed.** A whole disk is copied. The device starts once more, saves a password, leaves it in the mailbox, and is killed. The disk is put back while the peers are off. It showed the old password, with no alarm.
That was so in 40 seeds of 40. Five tries on the real programs, with a copied home folder and no kill, all raised the alarm.

**Cause.** `OpenSlots` took its own slot for a sign only if the counter there was above the present one. The restored disk leases the same counters again, and signs a statement before it reads.

**Fixed so far.** Until a process has sent a deposit to a box, it asks for any slot of its own above the lease that it started from, and takes that for a sign. A lease is durable before anything is sent under it,
so no crash can leave such a slot. That stores and sends nothing new, and no cost was measured. The scenarios `restored-to-an-equal-counter` and `restored-edits-before-it-reads` failed before.
`crashes-around-a-deposit-raise-no-alarm` guards against false alarms.

**A first run without a mailbox.** If the restored disk first ran with only a relay, its new lease covered the forgotten deposit, and the next run took that for its own.
The store now keeps `Undeposited`, a counter from which no statement has gone into a slot. A start sets it, if it is not set, and it is saved with the next lease. It is cleared, durably, before a process's first deposit, and by a leap.
So runs that deposit nothing do not raise the bound. An earlier release drops the field when it writes, and the bound is then the lease, as before.
The cost is one optional field, and at most one more fsync in a process, before its first deposit: six devices that return make 48 for 42 in the simulator. Its time was not measured.

`restored-runs-once-without-a-mailbox` failed 40 seeds of 40 before, and none now. `crashes-after-runs-without-a-mailbox-raise-no-alarm` passes 100 seeds, and fails 40 of 40 if the clearing is not saved at once.
On the real programs, a folder of 49c67af that went back and forth between the two builds, with kills and beside a device of 49c67af, raised no alarm (one run).

**A first run without one mailbox.** The forgotten deposit lay in one mailbox. The restored disk deposited in another while that one was out of reach, and was then started again: 19 seeds of 20 had no alarm.
The bound is now kept for each mailbox (`internal/replica/undeposited.go`), and the one in the state stands for those that the store does not remember. A mailbox that is forgotten hands its bound to that one.
A process's first deposit lifts the bound of every mailbox that it has read by then, so only one that answers later costs another fsync. `TestCosts` is unchanged.

**Test.** The scenario `restored-deposits-elsewhere-first` passes 40 seeds of 40, as do the two that guard against false alarms.
