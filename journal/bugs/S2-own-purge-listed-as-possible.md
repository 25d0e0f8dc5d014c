# A device listed its own purge as a `possible-purge`

State: fixed

**Found by** a model tester (the fixes to purges and the store).

**Cause.** Purges were noted when they were erased. A device is often locked by then, as in a plain `sync`, and could note only the checkpoint.

**Fix.** A device that writes a checkpoint has read all its edits, so it lists the purges among them then.

**Test.** `TestADeviceThatErasesWhileLockedStillKnowsItsOwnPurge`, seen to fail before.

**What is left.** A device that could not write its purge's checkpoint, and erases to a peer's while locked, still lists that as a `possible-purge`.

**Cost.** A new key, `purges read`, in the store. Writing a checkpoint decrypts the stored edits once more; not measured.
