# H5. A device's own edit, or its proof against a mailbox, was not deposited for ten seconds

State: fixed

**Found by** the simulator: `stale-mailbox-one-honest-path` failed 10 of 200 seeds, and 9 on 49c67af.

**How it showed.** A device woke, proved that a mailbox had lied, and stopped five seconds later. The devices that came after it did not learn of the proof. An ordinary edit went the same way, in 19 of 20 seeds of a script made for it, and stayed local-only until its author ran again.

**Cause.** Others' revisions are left to their authors for ten seconds, and one timer holds back the whole deposit. A device that has just woken does not yet know who is away, so it has deposited nothing of its own when the first peer's deposit arrives and sets that timer. `sync` does not wait for the timer, so it took a daemon or an app.

**Fix.** The timer is 250 ms while a peer lacks something that this device has written since its last deposit.

**Test.** `own-edit-is-not-left-to-others`. The first scenario now fails 1 of 400 seeds, [at a later line](remainders-from-long-sweeps.md).

**Cost.** In that case another author's revisions may be deposited twice. Not measured.

**Again, with edits made offline.** That fix followed a push, and a device pushes nothing that it wrote offline or before a restart. `stale-mailbox` showed it as wakes in vain in its busiest vaults:
an author was online for 9 s and left only statements, and its backlog was too large for the last check-in. Nothing was lost, and the readers said that they were behind.
Local-only edits now count from the start of each round. `offline-edits-wait-for-no-other-author` failed in 20 seeds of 20 before.
