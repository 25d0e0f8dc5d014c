# A thief's many renewals keep a sleeper from hearing a remover that has new keys

State: open

**Found by** the simulator, in the control of a script for [a full box](C3-faults-that-were-filed-as-limits.md). The real programs have not been tried.

**How it shows.** A stolen device renews 50 times, and each identity writes a slot. The owner removes it, and renews the remover's own keys. A device that slept through all this reads the mailbox, and gets neither the removal nor later edits.
It had neither after 21 hours and three restarts. That took 7 seeds of 20, with one mailbox and no relay. None of 20 failed with three relays and four mailboxes, with 35 renewals, or if the remover kept its keys.

**Cause.** From one trace and a reading. The remover's slot is from an unknown sender, as the thief's are. After a costly check has failed, `vet` hears no unknown sender on that path for a while (`strangersAfter`).
The thief's chains that do not fit a letter fail so, and the slots that follow in the same answer are turned away unchecked.

**Not tried.** Keeping the slots that were turned away, and checking them when the wait is over.

**Test.** `lab/sim/known/renewed-remover-behind-a-thiefs-slots.txt`.
