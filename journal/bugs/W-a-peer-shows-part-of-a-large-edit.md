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

## What the first fix missed

**Found by** a model tester (the fixes to records).

| How it showed | Cause | Fix |
|---|---|---|
| After the author of a cut import was removed, one record had a password from its history. | A body was closed in the middle of a record, whose old values come first. | The changes to one record share a body if they fit one. |
| That part showed in silence. So it did after recovery from a backup, or once a restored author wrote again. | The warning ended with the hiding. | The alarm `cut-edit`, which ends when it is acknowledged or the rest comes. A revision says that it continues an edit, so one that does not shows the cut. `backup` warns. |
| Half a folder showed after a week. | The parts were erased under a checkpoint. | Erasing waits while it would take a hidden part. |
| A password from a third device did not show. | The second merge was kept by the length of the log, which erasing shortens. | It is kept by the log's position. |
| A renewal that overtook the edit showed the part. | The author was no longer paired. | A part also stays hidden while its author's successor is a peer, or a peer says that it has more. |

Handed-over copies of one edit are now marked as its revisions were.

**Wrong guess.** The list of renewals whose branches are arriving seemed to say what is still to come. It drops one as soon as the old identity is removed, which a renewal does at once.

**Not chosen.** A checkpoint that leaves the parts out: later edits name them as parents. A private snapshot without them: a locked device, which also erases, cannot make one.

**Tests.** `TestTheFirstBodiesOfAnImportHaveOnlyWholeRecords`, `TestAnUnfinishedEditStaysHiddenWhileItsAuthorIsAway`, `TestAPartThatItsRestoredAuthorLeavesBehindRaisesAnAlarm`,
`TestARenewalThatOvertakesALargeEditShowsNoPartOfIt`, `TestRecordsBesideAnUnfinishedEditFollowNewsAfterErasing`. The marks of copies have none.

**A record whose changes in one edit pass 384 KiB** is still split, and showed older values. An import and `undo --paper` now write a history newest first, so a part lacks values and shows no old one.
It also lacks the import's fingerprint, so importing again adds the whole record. `TestTheFirstBodiesOfALargeRecordShowNoOldPassword` was expected to fail.

**What is left.** Both devices must run this release.
A device that is sent a checkpoint in place of the parts, because its peer had the whole edit and erased, shows them until the rest comes, [with a doubt](a-part-in-a-checkpoint-left-a-stale-alarm.md).

**Cost.** A purge [is not erased](S3-part-of-an-edit-stops-erasing.md) while a device has part of an edit by an absent paired one; every read warns meanwhile, and removing that device ends the wait. Up to six more bytes in the header of a part, which 49c67af ignores.
While an edit is unfinished, the records are in memory twice, and a read after any revision merges them anew. Every read, and every commit that changes the status, looks at each author's tips. Not measured.
