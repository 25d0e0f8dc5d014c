# `audit` on a new or upgraded device misses a password that was saved unaware of a removal

State: open

**Found by** a model tester, as what is left of [the misses of `audit`](audit-forgets-what-a-removed-device-knew.md). It was shown through the library only.

**How it shows.** The laptop removes the phone. The NAS has not heard, and saves a password under the key that the phone has. All erase their history, and a tablet is then paired.
The laptop and the NAS list that password as `exposed`. The tablet does not, since it is dated after the removal.
Nor does a device that erased that history under an earlier release, before its upgrade. Every device misses it if the removal is of [format version 1](audit-lists-everything-after-an-old-removal.md).

**Cause.** Only the erased edits showed who had heard. Each device notes that for itself as it erases, and a welcome does not carry the note.
Earlier releases made no note. An act of version 1 is no part of the history, so nothing shows what came after it.

**What would cure it.** The note in the welcome or the checkpoint. Either changes a format, and was not tried. It would help only the newcomer.

**Test.** `TestANewcomerKnowsWhatWasSavedUnawareOfARemoval` is expected to fail. It covers only the newcomer: the other two cases have no test.
`audit` after an earlier release's move or purge of history was not tried.
