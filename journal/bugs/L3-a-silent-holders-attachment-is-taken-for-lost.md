# An attachment was taken for lost while a silent device had it

State: fixed

**Found by** a model tester (the fixes to attachments): `absent-holders-attachment-is-dropped-at-a-removal`. 49c67af fails too.

**How it showed.** A phone attached a scan and removed it again. The NAS had all of it and the laptop a part. The laptop removed the phone, and at once wrote a checkpoint without the scan, so it left every device's history.
A held file went the same way within 45 days.

**Cause.** A chunk counted as lost if no peer's statement showed that it had it. The NAS's last statement was older than the edit. [An earlier fix](L3-an-absent-devices-attachment-is-taken-for-lost.md) had made silence count only for erased edits.

**Fix** (`allLack` in `replica/lost.go`). One rule replaces that special case: a chunk is lost only if every paired device asks for it in its latest letter. The letter must be written with the same acts as this device has,
since a peer that has not heard of a removal may yet get the chunk from the removed device.

**A first version failed** `own-lost-attachment-is-purged`. Upkeep was made due by the change to "lost", and a purge's checkpoint had relied on that to be tried again once the author said that it lacked the file. Upkeep now follows both changes.

**Replaced** since by [a rule that gives nothing up](L3-an-old-word-gives-up-a-file-that-came-since.md).

**Test.** `TestARemovedDevicesAttachmentIsKeptWhateverPeersHaveSaid`. Both of its cases with a holder failed before.

**Changed tests.** The first half of `lost-attachment-removed.txt` expected the wait to end while D had been off since before the edit. No device can tell that run from one in which D has the only copy, so it demanded this loss.
It now expects the wait to go on, starts D, and expects it to end on all five devices in the same 30 s. The second half, where D leaves after saying that it lacks the chunks, is unchanged.

**Not taken.** Ending the wait in `status` and still naming the chunks: a locked device cannot tell which attachments are present values, so that needs a new field in checkpoints.

**Cost.** `attachment rm` ends the wait for a lost file only once every paired device has synced or been removed. Letters are not stored, so the writer must get each in one process, live or from a mailbox.
Purges and erasing do not wait. No change of format. Speed was not measured.
