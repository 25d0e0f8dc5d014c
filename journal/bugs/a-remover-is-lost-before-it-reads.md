# If a remover is lost before it reads, nobody reads the removed device's slots

State: open

It is fixed if the owner removes the remover while the mailboxes still have the edit. What stays is at the end.

**How it showed.** B leaves an edit and is lost. A removes it while no mailbox answers, and C learns that from A. Then A is lost too, and C removes it. C never read B's slot: `get` exited 0 with the old value, and nothing was held. A model tester saw it on the real programs.

**Cause.** Only the device that signs a removal [reads the slots](a-lost-devices-left-edit-is-never-read.md). One that learns of it stops reading them, and cannot tell whether the remover has.

**Fix** (`vault/servers/places_unfinished.go`). Whoever removes a device takes over its reading. It also reads the slots of those that the device had removed in the last seven days, and so on, 16 at most. A removal by the paper key counts too, since it does not say on which device it was made.

| Option | Verdict |
|---|---|
| Every device that learns of a removal reads | Not built. It would end what stays. But at every ordinary removal, each device that comes back later would hold what a thief had written since, after the owner had discarded the rest |
| The remover signs that it has read | Not built. It needs a new kind of act |
| **Whoever removes the remover reads** | Taken |

**The price.** Such a second removal reads a thief's slot once more, and holds what he has left there since.

## What stays

- Until the remover is removed, the edit is late, and no read warns. If the deposit expires first, it is lost.
- By reasoning: the first removal reaches C only after C has signed the second.

**Tests.** `lab/sim/known/a-lost-remover-is-removed-too-late.txt` is expected to fail. The scenario `a-remover-is-lost-before-it-reads` fails without the fix. `a-purge-outlasts-a-second-reading` shows that the second reading brings back nothing that was discarded and erased. It passes without the fix too.
