# A hash of an imported password outlasted `purge --history`

State: fixed

**Found by** a model's reading, while it built [later exports](../a-later-export.md). A test of the records then showed it.

**How it showed.** Each import of 0.7.0, and each of Keystead's own exports since, notes a hash of the whole entry, to know it again. Whoever can open the vault knows the other fields, and so could test guesses of a purged password.

**Cause.** That write is never replaced, so it counted as present.

**Fix.** A purge of the history ends it, as it does the other live writes that have an old value in them.

**Cost.** If the same old file is imported after that, its entry is no longer known as a duplicate. It comes as a conflict, or as a second record if the file is Keystead's own. The present value stays current.

**Test.** `TestAPurgedHistoryLeavesNoHashOfAnImportedPassword`, which failed before.
