# Part of a forked author's edit stopped erasing for good

State: fixed

**Found by** a model tester (the fixes to large edits): `cut-edit-of-forked-author-stops-erasing-for-ever`. [The fix that hides parts](W-a-peer-shows-part-of-a-large-edit.md) brought it.

**How it showed.** Part of a large edit reached a peer. Its author was restored, made three edits, and was renewed or removed. On day 40 every `sync` exited 7, every read warned, and a purged password was not erased.

**Cause.** Any revision of the author's with a higher number, in a peer's statement or as a renewal, was taken to mean that the rest might come. Here it was on the other branch.

**Fix.** Only a revision that this device lacks counts. One that it holds cannot follow the part, or the part would be no tip.

**Test.** `TestAnotherBranchOfARemovedAuthorIsNotTheRestOfItsEdit`, which failed before.

**Cost.** Nothing that is stored or sent changes. Speed was not measured.
