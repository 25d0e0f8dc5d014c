# H2. A mailbox that refused or lost a deposit does not get it again

State: fixed

**Found by** a model tester (the servers), in `refused-deposit-stops-other-holders`, `emptied-mailbox-gets-no-attachments`, `full-mailbox-does-not-serve` and W2's `restored-mailbox-is-not-refilled`.

**How it showed.** An edit is on a tablet that syncs daily, and the phone does not get it for 3.5 days. Or an attachment is not put back for six hours, or cannot be fetched from a mailbox that has it.

| Cause | Fix |
|---|---|
| A holder took a mailbox's unsigned notice for proof of another's deposit, and stored that. A restore then lost the deposit without contradicting any receipt | A notice never spares a deposit. The holder reads the head, so a receipt lists it. The rule that kept a statement from going both by a live path and over an incomplete deposit served only this, and is gone |
| A head says `complete` before the mailbox has taken its parts | Another's deposit stops counting for a peer that has spoken since and is still behind. A reader that a deposit has let down writes its statement, to say so |
| A part that a mailbox had had in this round was never given to it again | A reset forgets that |
| A `full` refusal dropped the connection, and with it the pause | It ends the check-in only. The mailbox is still read, and counts as failing so that another stands in |

For the second I chose the reader's word over having the writer correct its head, since the writer may be gone by then, and it covers every other reason for a deposit not to serve.

**Fix that failed.** With only the holder's half, the case still failed after ten rounds: the phone never wrote its slot, since nothing had changed on it.

**What it uncovered.** `clone-by-mailbox` failed 68 of 100 seeds. It had passed by luck: a device remembered only the earlier of two copies' frontiers, and the deposit for the other copy survived because nothing made it write again.
It now remembers what the two frontiers share. And `hole-made-up-for-by-its-edit` failed a seed of CI's, from a fault that 49c67af has in 1 of 100 ([the file](W4-settle-covers-a-given-up-edit.md)).

**Tests.** `TestOnlyACompleteDepositThatWasReadSparesAnother`, `TestAReaderThatADepositLetDownSaysSo`, `TestAFullMailboxIsStillRead` and the scenario `emptied-mailbox-gets-its-attachment`. All fail on 49c67af.

**Cost.** An edit with two of five devices online takes 38.2 kB in the simulator and [67 to 74 kB](../cost-of-the-fixes.md) on the real programs, where it took 32, and 24 signature checks against a former limit of 18. A device on 49c67af still believes notices, and may be told by one of an incomplete deposit.

## Changed tests

- `TestANoticeShowsOnlyACompleteDepositAsComplete` required that a notice count. Its replacement requires that none does, and that a head which was read counts only if complete.
- `TestCosts`, "edit, 2 of 5": the aim of 35 kB is dropped (the limit of 41 stays), and 18 checks became 29.
