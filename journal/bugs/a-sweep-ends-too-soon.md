# A sweep ended before it had what a removed device had left

State: fixed

**Found by** [the simulator's check of left edits](../checking-left-edits.md). None of these was tried on the real programs.
The first four have one cause: the sweep counted mailboxes, and did not ask whether they could have had the edit.

| Seed | How it showed | Cause | Now | Scenario |
|--:|---|---|---|---|
| 1927 | Six mailboxes, a slow link. A `sync` of 5 s succeeds with one of a lost device's twelve edits | Beyond the usual three, an author leaves only word of a large backlog. Those three answered first, and were enough | A further mailbox or an anchor does not count while its slot tells of edits that have not come | `word-of-a-backlog-ends-no-sweep`, `anchors-word-of-a-backlog-ends-no-sweep` |
| 1218 | Two mailboxes of three are emptied, and the third is down during a recovery. It returns, and is never read | A new device cannot see that a mailbox has lost data, and the sweep closed the rest | For its week a sweep goes on trying the usual mailboxes at home, and the others at each `sync` | `last-copy-is-down-during-a-recovery` |
| 20049 | No disk has room. `sync` succeeds without a removed device's attachment | Mailboxes without the attachment were enough, and a checkpoint ends the doubt `attachments` for a held one | While an attachment is missing, a sweep needs all six | `a-held-attachment-without-room-ends-no-sweep` |
| 21130 | A device has seen two mailboxes lose data, and succeeds on the word of a peer that has not | A peer's word ended any doubt | It counts for nothing beside such a loss | `a-word-does-not-outweigh-a-seen-loss` |
| 23082 | A locked device sweeps up an edit to whose key it has no grant, and its `sync` succeeds | It tries an edit only once it is unlocked | The grants name their keys, so it has `no-key` at once | `a-locked-sweep-knows-that-it-lacks-a-key` |

**What failed on the way.** The first fix for 1927 let a deposit that calls itself complete answer for its writer's word elsewhere, and the seed failed as before. A device that has heard of its removal plans nothing, so its empty slots called themselves complete. They no longer do.

**A slot that does not open** may be such word too, and mostly is not. To need every mailbox for it would make a doubt of each recovery in a pool with one dead server. So it does not count only while fewer than two of the usual three have been read.
An author that had its backlog in the third alone, and word in three further ones, can still be missed while that third is down. The sweep goes on trying it.

**What 1218 leaves.** While the third mailbox is down, `sync` succeeds. Two empty mailboxes look the same whether or not they ever had anything, and rule out only by failing every `sync` with one dead mailbox. The promise needs mailboxes that keep their data.

**Cost.** After a removal, a usual mailbox at home that is dead is dialled for up to a week, as it was before the removal. A `sync` reads each further one at home once. The doubt `unswept` now also lasts while a mailbox is dead and an attachment is missing, or an upload was cut short beside anchors.
