# A purge that a checkpoint does not tell of is listed under its author

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** The phone purges a record, and the laptop writes a checkpoint as 0.4.0 did. Once a removal spoils that checkpoint, the held delete is listed under the laptop.

**Cause.** Such a checkpoint [does not say who purged](S1-a-thiefs-purge-is-held-as-the-owners-delete.md), and the edit has been erased.

**Not fixed.** Listing the delete under no device has not been tried.

**Test.** `TestAnUntoldPurgeIsNotListedUnderTheCheckpointsAuthor` is expected to fail. It works on replicas, and the author of its checkpoint is the removed device.
