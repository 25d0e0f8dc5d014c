# A follower drops no value that the new vault never had

**Problem.** A device that follows a [move to a new paper key](new-paper-key.md) may have missed a purge or a discard. It then has values that the new vault lacks, perhaps the last copies: the old attic goes with the old vault.

| Rule | Result |
|---|---|
| Tickets for what was taken (0.6.0) | A missed purge came back as held. One ticket covered a whole change, so a first password whose history was purged was dropped with its user name |
| [Tickets for all that was settled](bugs/a-follower-brings-back-what-was-settled-before-the-move.md) | Lost [a password that the follower had accepted](bugs/a-follower-drops-its-accepted-password.md), and [what a thief had purged](bugs/a-move-drops-a-removal-that-the-mover-had-not-heard-of.md) |
| The same, but for a device whose removal the mover had missed | [A second follower lost it](bugs/a-second-follower-loses-what-a-thief-purged.md) |
| The same, but for any removed device | Lost it [if nobody had removed the thief](bugs/a-move-makes-an-unremoved-thiefs-purge-final.md), and lost [the original of a discarded copy](bugs/a-move-loses-the-original-of-a-discarded-copy.md) |
| Tickets for the mover's own purges and discards | Not built. That last loss was by the mover's own discard, and a thief may have used the mover |
| **Tickets for exactly the writes that were taken** | Chosen |

**Why.** The owner's purge and a thief's leave a follower the same bytes. One of them must get the wrong result. A held value costs a `held discard`, and a dropped one cannot be had again.

**Details.**

- A replaced write also gets a ticket if it would add no value to its record, such as a held one that was accepted. Otherwise it would be offered twice.
- An old value whose successor the new vault has would conflict with that if accepted. Where the history was purged it comes as a past reserve, which is held and can only join the history.
- What is purged or discarded in the new vault stays out, since it has a ticket.

**Cost.** A move [waits](refusing-crossings.md) until all have confirmed each purge and discard. After `--no-sync`, or if a device follows from a disk that was put back, those [must be repeated](bugs/a-move-that-does-not-wait.md). A moved change that has old values takes a ticket of 8 bytes for each.

**Check.** `TestAFollowerDropsNoValueAndMakesNoneCurrent` moves one device of a random history and has two follow. The earlier rule fails within its 100 histories.
In some 49,000 others no value was dropped or became current. In one, a record whose path had been purged was listed under a held write's name.
It corrected one wrong guess: a past reserve for a record that was not listed made that appear.

The model in `lab/edits` does not judge values that come back. There, a follower first hears of the mover's purges and discards.
