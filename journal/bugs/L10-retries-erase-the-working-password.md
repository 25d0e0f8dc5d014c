# Eleven rejected passwords and an unrelated purge erased the one in force

State: fixed

**Found by** a model that reread the manual for faults which it only describes, and then on the real programs.

**How it showed.** A site rejects eleven generated passwords in a row. The owner purges another record, which writes a checkpoint. The password that the site still takes is gone from every device, with no warning, and `undo --paper` does not return it.

**Cause.** A snapshot kept ten old values of a field, 2 MiB of them in all, and 512 chunks of old attachments. So a large note, or a replaced 100 MiB file and one more, could push values out too.

**Fix** (`records/oldvalues.go`). A snapshot keeps every old value until its record is purged. [The options and their cost](../old-values.md) are in the journal.

**Of the same kind,** found by a reading and shown by tests. A folder that had erased its edits handed over no old values when it was paired again; it now does. A thief's snapshot could leave old values out, and `undo --paper` did not look for them; it now does.

**Tests.** `TestPairingAgainHandsOverOldValuesThatSurviveOnlyInASnapshot`, `TestASnapshotKeepsEveryOldValue`, `TestASnapshotKeepsEveryOldAttachment` and `TestASnapshotKeepsEveryValueThatWasReplacedWhileHeld` failed before.

**What remains.** Values that an earlier release has dropped do not come back.
