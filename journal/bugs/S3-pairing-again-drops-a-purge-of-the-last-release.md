# Pairing again drops an erased purge, if 49c67af began it or gave up edits

State: open

**Found by** a reading of the [fix for old records](S3-pairing-again-drops-the-purge-of-an-old-record.md). A test of the replica has since reproduced it, by leaving out the fields that 49c67af does not write. That release's programs have not been tried.

**How it shows.** A folder has erased a purge, and is paired with a vault that still has the record, as after recovery from an older backup. The record stays, and no purge is held, in two cases:

- 49c67af began the pairing, and this release makes the hand-over.
- The folder rests on a checkpoint that gave up edits without numbering them, as those of 49c67af do.

**Cause.** An erased purge is inferred from a snapshot that had seen a record, and lacks it. In the first case the estate does not say what the snapshots had seen. In the second the absence may be a given-up edit.

**A fix, not tried.** For the second, hold the purges anyway. That would offer to purge every record whose edits were given up, and accepting all that is held would then destroy them. For the first, only the backup of the old store in the folder could say more.

**Test.** `TestAnErasedPurgeIsHandedOverFromWhatTheSecondReleaseWrote`, expected to fail in both cases. It first passes with the fields in place.
