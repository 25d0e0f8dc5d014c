# If a remover is lost before it reads, nobody reads the removed device's slots

State: fixed

**How it showed.** B leaves an edit and is lost. A removes it while no mailbox answers, and C learns that from A. Then A is lost too, and C removes it. C never read B's slot: `get` exited 0 with the old value, and nothing was held. A model tester saw it on the real programs.

**Cause.** Only the device that signs a removal [reads the slots](a-lost-devices-left-edit-is-never-read.md). One that learns of it stops reading them, and cannot tell whether the remover has.

**The first fix,** in 0.8.0. Whoever removes a device takes over its reading. It also reads the slots of those that the device had removed in the last seven days, and so on, 16 at most. A removal by the paper key counts too, since it does not say on which device it was made.

| Option | Verdict |
|---|---|
| Every device that learns of a removal reads | Not built. It would end what stays. But at every ordinary removal, each device that comes back later would hold what a thief had written since, after the owner had discarded the rest |
| The remover signs that it has read | Not built. It needs a new kind of act |
| **Whoever removes the remover reads** | Taken |

**The price.** Such a second removal reads a thief's slot once more, and holds what he has left there since.

## The second fix

That left two holes. Until the remover was removed, the edit was late, no read warned, and it could expire. And the first removal could reach C only after C had signed the second.
So the first option was built after all: every device that stores a removal sweeps the mailboxes (`vault/servers/places_past.go`). The first fix is deleted.

**Tests.** The scenarios `a-lost-remover-is-removed-too-late` and `a-remover-is-lost-before-it-reads` fail without the sweep. `a-purge-outlasts-a-second-reading` shows that a second reading brings back nothing that was discarded and erased.
