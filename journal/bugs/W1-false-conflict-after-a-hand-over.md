# A hand-over of more than ten erased edits of one field leaves a false conflict

State: open

**Found by** a reading, when [handing over](../hand-over.md) was built.

**How it shows.** A folder changes one field more than ten times, erases that history, and is paired again. Its last value is shown, and conflicts with the vault's, which it had replaced. `resolve` settles it.

**Cause.** The snapshot has forgotten the changes that lead from one value to the other.

**What was considered.** Taking every value that the folder's snapshot has seen and lacks for replaced. It may have been purged by a thief instead, and the guess would then [hide a good password](L4-salvaged-value-with-a-broken-line.md)
where today there is a conflict too many. No change was tried.

**Test.** `TestHandingOverManyErasedEditsMakesNoConflict`, expected to fail.
