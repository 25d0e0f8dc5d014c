# A purge that a checkpoint does not tell of was listed under its author

State: fixed

**Found by** a model that read the known limits. A test then reproduced it.

**How it showed.** The phone purges a record, and the laptop writes a checkpoint as 0.4.0 did. Once a removal spoils that checkpoint, the held delete was listed under the laptop.

**Cause.** Such a checkpoint [does not say who purged](S1-a-thiefs-purge-is-held-as-the-owners-delete.md), and the edit has been erased.

**Fix.** The delete is listed as `unknown (checkpoint of laptop)`. Its original has the number 2^63 - 2, which earlier releases list as before. So does this one for deletes that they wrote.

**Not taken.** Naming no device at all: if the checkpoint is a thief's, `held discard --device` would again leave his delete. So `--device` and `device_id` still go by the checkpoint's author.

**Cost.** None.

**Test.** `TestAnUntoldPurgeIsNotListedUnderTheCheckpointsAuthor`, on replicas. It was expected to fail, and wanted another writer. It now wants the mark. No test reads the printed label.
