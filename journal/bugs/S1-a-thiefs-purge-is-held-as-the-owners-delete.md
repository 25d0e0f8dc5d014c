# A thief's purge was listed as a delete by the owner's own device

State: fixed

**Found by** a model tester (the latest fixes), in `thiefs-purge-is-held-as-the-owners-delete`. It came with [the held deletes for a spoilt checkpoint](S3-a-removal-from-a-drawer-brings-back-a-purged-record.md).

**How it showed.** A thief purges a record, and a NAS erases to his checkpoint. Once the removal was known, `held` listed a delete under the owner's tablet. `held discard --device` for the thief left it, and accepting the rest moved the record to the trash.

**Cause.** The delete named no original, so it was put down to its signer.

**Fix.** It names an original by the checkpoint's author, or by the device whose late purge of that record the checkpoint tells of. Only a late edit can be blamed so, or a thief could name the owner.
The original has the number 2^63 - 1, which no chain reaches.

**Not taken.** Naming the checkpoint itself: a copy is left out once a later checkpoint has seen its original. Withdrawing the delete when the attic shows the purge: it now goes with the thief's other edits.

**Limit.** If an honest device wrote the checkpoint and it does not tell of the purge, the delete is [listed as of an unknown device](an-untold-purge-is-listed-under-another-device.md).

**Test.** `TestAHeldDeleteIsListedUnderWhoeverMayHavePurged`, whose two cases failed before.

**Cost.** About 60 bytes for each such delete, in a field that 49c67af reads.
