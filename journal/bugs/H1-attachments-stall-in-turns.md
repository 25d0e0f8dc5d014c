# H1. An attachment does not arrive while devices only take turns

State: open

**Found by** the simulator: 2 of 1,000 fresh seeds of `--turns`, from 500000. Both fail at c71e8c6 too. Nothing is lost, and the reader says that it lacks the file.

**Seed 500607.** A device has been restored, so for a week its peers also deposit what a copy of it may lack. Those pages come before attachments in its queue, and with a quota of 48 kB they fill it, though the device has them.
*Tried:* putting them last. The attachment then arrives, but the seed fails later, with a newcomer that lacks an edit. That was not traced, so the change was not kept.

**Seed 500396**, with the default quota. The one device that has the file plans it, but lists it only in the check-in with which it leaves, too late to upload. Each turn before that goes on fetching parts that end short,
which look like an absent peer's unfinished uploads. My guess is that the round ends when the last of those fails, before the mailboxes are reviewed. No fix was tried.

**Test.** `lab/sim/known/pages-for-a-copy-crowd-out-an-attachment.txt` shows the first. The second has none: its shrunk script showed it in none of 290 other seeds. One of those, 128, fails to agree on an edit instead, as it does at c71e8c6. That is not traced.
