# `audit` on a new device misses a password that was saved unaware of a removal

State: open

**Found by** a model tester, as what is left of [the misses of `audit`](audit-forgets-what-a-removed-device-knew.md). It was shown through the library only.

**How it shows.** The laptop removes the phone. The NAS has not heard, and saves a password under the key that the phone has. All erase their history, and a tablet is then paired.
The laptop and the NAS list that password as `exposed`. The tablet does not, since it is dated after the removal.
Every device misses it if the removal is of version 1, or an earlier release erased the history around it.

**Cause.** Only the erased edits showed who had heard. Each device notes that for itself as it erases, and a welcome does not carry the note.

**What would cure it.** The note in the welcome or the checkpoint. Either changes a format, and was not tried.

**Test.** `TestANewcomerKnowsWhatWasSavedUnawareOfARemoval` is expected to fail.
