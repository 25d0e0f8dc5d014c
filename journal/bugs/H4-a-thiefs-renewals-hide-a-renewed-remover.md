# A thief's many renewals keep a sleeper from hearing a remover that has new keys

State: fixed

**Found by** the simulator, in the control of a script for [a full box](C3-faults-that-were-filed-as-limits.md). The real programs have not been tried.

**How it showed.** A stolen device renews 50 times, and each identity writes a slot. The owner removes it, and renews the remover's own keys. A device that slept through all this read the mailbox, and got neither the removal nor later edits.
It had neither after 21 hours and three restarts. That took 17 seeds of 60, with one mailbox and no relay.

**Cause.** The remover's slot is from an unknown sender, as the thief's are. After a costly check has failed, `vet` hears no unknown sender on that path for a while (`strangersAfter`).
The thief's chains that do not fit a letter fail so. The slots that followed in the same answer were turned away unchecked, and counted as read.

**Fix.** Such heads are kept, and checked when the wait is over. Each costly failure among them starts a new wait, apart from the path's, which stays free for replies.
A slot counts as unread until then, so a new connection is shown it again.

**Test.** The scenario `renewed-remover-behind-a-thiefs-slots`. It passes 60 seeds of 60.

**Cost.** By the limits, a mailbox can cause twice as much checking as before, and a box full of such slots keeps a round open for up to 82 s. Neither was measured.
