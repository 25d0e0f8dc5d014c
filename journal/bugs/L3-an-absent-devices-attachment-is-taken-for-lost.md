# An absent device's attachment was taken for lost

State: fixed

**Found by** a model tester (the fixes to upgrades and to waits): `absent-phones-file-is-taken-for-lost`. It came with [the end of the wait for an unsent attachment](S3-an-unsent-attachment-stops-erasing.md), and was in no release.

**How it showed.** A phone handed over part of a held 60 MB scan, and was off for 12 days, in which the laptop purged twice. When it returned, nobody asked for the rest and it counted nothing as local-only.
30 days later the file was on no device. A file that had been removed or replaced meanwhile left the record's history in the same way.

**Cause.** Only the stored edit showed that the phone had the chunks. The laptop erased that edit with the first checkpoint, so the second took them for lost and left them out. The locked phone erased to that one.

**Fix.** A missing attachment of erased history is not lost while some paired device neither starts from the checkpoint that names it nor has asked for it itself (`mayHaveErasedChunks`).
Checkpoints are still written and erased to. They go on naming the chunks.

**Not taken.** Putting the rule in `HasChunksFor`, which also chooses whom to dial and how long a newcomer waits: there a guess is no reason. Storing each chunk's author would not help a newcomer, which never had the edit.

**Test.** `TestASecondCheckpointKeepsTheAttachmentsOfAnAbsentDevice`, seen to fail before. Its first version passed without the fix: the rig's `meet` does not say what a device lacks, so each present device seemed to have the chunks.

**Cost.** If an attachment is truly lost, and a checkpoint that names it has been erased to, removing it ends the wait only once every paired device has synced or been removed. No change of format. Speed was not measured.
