# A peer showed part of a very large edit

State: fixed

**Found by** a model tester (the clients): `peer-shows-half-a-folder-move`.

**How it showed.** A folder of 6,000 records was moved in one edit. A peer whose connection broke part-way showed some records in each folder, until it had the rest. With 3,000 short paths the edit came whole.

**Cause.** An edit of over 384 KiB is several revisions, and a peer applied each as it came.

**Fix.** Each revision but the last says in its header that more follows. While a paired device's chain ends in such revisions, the owner reads and edits a second merge that leaves them out, and reads warn that history is still to come.
What is merged for checkpoints is as before, so no digest depends on the release. If a checkpoint has some of the parts, the second merge starts from the one before it.

**Not chosen.** Storing no part until all have come: a large import could not resume after a restart. Leaving the parts out of the one merge: a checkpoint stands for all that its author holds, so it would be false, or a purge would wait for a device that may be lost.

**Tests.** `TestAFolderMoveIsShownWholeOrNotAtAll`, `TestEditsAndCheckpointsGoOnBesideAnUnfinishedEdit`, `TestWhatCameOfARemovedDevicesEditIsNotHidden`.

**Changed tests.** The first replaces `TestAPeerShowsAllOfAFolderMoveOrNone`, which was expected to fail. It reads what the owner is shown, where that read the merged records, and also after a restart.

**What is left.** The part that came is shown once its author is removed, or once it is erased under a checkpoint, which takes a week without the author: it may be the last copy of those values. Both devices must run this release.
Copies that a folder hands over are not marked.

**Cost.** Four bytes in the header of such a revision, which 49c67af ignores. While an edit is unfinished, the records are in memory twice, and a read after any other revision merges them anew. Every read looks at each author's tips. Not measured.
