# A purged password came back when holes were repaired

State: fixed

**Found by** the simulator, as two rows of [what an earlier release erased too early](L11-what-an-earlier-release-erased-too-early.md). Neither was tried on the real programs.

## From the attic

**How it showed.** A thief's purge took a record's password, and left a later note. The owner purged what was left. `undo --paper` then took back the edit with the password, and the record was there again, with no conflict.

**Cause.** A purge names the changes that its author has, and that one was only in the attic.

**Fix.** While the records lack edits, `purge` and `trash empty` set a flag. Such a purge also ends the record's creation, and all that the named changes descend from (`records/purge_ancestors.go`). None of that can be concurrent with it.
It is a rule of the merge, so it holds whether the edit comes from an attic, a peer or a backup. No stored purge has the flag, so stored checkpoints are checked as before. The paper key still finds the values for 30 days.

| Not taken, by reasoning | Why |
|---|---|
| End every lacked change of the record | One may be a restore, a move or a new password that the purging owner never saw |
| Let every purge end ancestors | Discarding a thief's held note is a purge too, and so is `purge --history`. Both would erase the password in force |
| Name the absent parents | That reaches one step back |
| Sign the purge again at `undo --paper` | It misses an edit that a peer brings, and a restored device signs nothing |

**What still returns.** A change that is not shown to be an ancestor outlives the purge, as a concurrent edit does, with a conflict on `@path`. That includes an ancestor whose line runs through an edit that never comes back, or that a snapshot has forgotten. A merge of the whole history would end that one.
A purge that an earlier release wrote ends only what it names, since its bytes are also those of a discard.

**Wrong at first.** The line also broke at a salvaged change that had been purged before its edit came back. A sweep found that (`--tangles --midway` 31200132), and it is the scenario `upgraded-purge-passes-a-forgotten-change`.

**Tests.** The scenario `upgraded-undo-brings-back-a-later-purge`, and `purge_ancestors_test.go`, of which three failed before and one guards the other side.
The simulator's model now counts those ancestors among what such a purge ends, and so requires that they are gone.

**Cost.** 28 bytes in a snapshot for each absent ancestor of such a purge, and 28 for the record while edits are lacked.

## From a copy

**How it showed.** A removed device set a password and purged it. A folder that was paired again handed over held copies of both, and erased those to a checkpoint that was later spoilt.
A recovery then made the originals apply, and the password was listed as held.

**Cause.** A copy is left out if a checkpoint has merged its original. Salvaging did not ask that.

**Fix.** It does now. A value that a stored checkpoint has salvaged already stays held, until it is discarded.

**Test.** The scenario `upgraded-and-recovered-has-a-purged-value`, which failed before.
