# Beside a device on 49c67af: its `undo` applies a thief's password, and two waits do not end

State: open

**Found by** a model tester (the fixes to history and attachments), on the real programs. Each passes if every device runs this release. Only the first changes a value, and only the first remains.

## Its `undo` applies a held value

**How it shows** (`old-undo-applies-a-thiefs-password`). A removed phone sets a password, which is held. A device on 49c67af replaces it, and the owner undoes that edit there. The thief's password is current on every device, with no warning.

**Cause.** That release writes back an edit's parent even if it is held. To the others the result is an ordinary edit of a paired device.
A checkpoint of this release used to end the risk, by dropping the value. Since [replaced held values are kept](L6-values-replaced-while-held-leave-the-history.md), it does not.

**Considered, not built.** Dropping them again while such a device is paired would bring back the loss of synced passwords from the history, and the fault would remain until a checkpoint.

**Why it was filed as a limit.** The owner who reads the held password on that device and saves it with `set` leaves the same edit: one write of that value, with the same parent. The choice is made in a program that cannot be changed.
An upgraded device could refuse it only by refusing each edit that an earlier release left in a mailbox or bundle, and those must open.

**What to avoid.** After a removal, run `undo` only on an upgraded device.

## It waits for a lost file that was removed

**How it shows** (`old-device-waits-for-a-removed-lost-file`). An attachment is lost with a removed phone, and the owner runs `attachment rm` on an upgraded device. `sync` on a 49c67af peer goes on exiting 7, with nothing left to remove.

**Cause.** The checkpoint [names the lost chunks as unawaited](L3-an-old-word-gives-up-a-file-that-came-since.md), and that release ignores the marks. Leaving the chunks out is the loss that the marks ended.

**Ended** by the [version gate](../version-gate.md): that release takes no checkpoint of this one, and says that it must be upgraded.

## Its purge of a held file leaves an edit local-only

**How it shows** (`held-file-purged-on-old-stays-local-only`). A removed phone's attachment is held, and a device on 49c67af purges the record. An upgraded peer shows one edit as local-only, and its `sync` exits 4.
Under an unlocked daemon it shows none. Later edits do not end it, nor does upgrading the other device.

**Cause**, by a reading. That release's checkpoint leaves out a held file both when it is purged and when it seems lost. `stillNeeded` tells the two apart only once the records are merged, and otherwise counts the file as needed.

**Considered, not built.** Trusting the checkpoint would call an edit synced whose file may be on this device alone.

**Fix.** An unlocked device that has such an edit under such a checkpoint writes a new one, which names every attachment.

## Tests

`TestUndoDoesNotApplyAHeldValue` holds this release's `undo`.
`TestAcrossTheGateOneAtATime` shows on the real programs that no edit or checkpoint reaches the earlier release. `TestAHeldAttachmentThatRelease040PurgedIsNotNeededWhileLocked` covers the third. It was expected to fail,
and now lets the device write a checkpoint that is due before it is locked.

**Second reading.** A model that wrote none of this finds that it is not a limit, and has opened it again. The bytes are the same, but the product takes the unsafe side, a plain answer, and need not refuse every old edit. An upgraded device still has the held value, and could doubt just an earlier release's write of that same value to that field. Only the device that is not upgraded is beyond help.
`TestAnUndoOfRelease040AppliesNoHeldValue` is back, and expected to fail. A fix will have to make its edit look like that release's.

## Tried: holding the value again

`lab/trials/hold-a-value-that-is-written-back.patch` lists a replaced held value as held once more while a plain write makes it current, so that its field is in doubt. The test's `undo` then shows one held value. It was not kept:

- **Nothing ends the doubt.** A replaced value has no ID that `held discard` finds. If it had, a discard would leave the thief's password current, so it would need a new meaning: write back the value before.
- **It doubts honest edits.** Two tests of the merge and a property test failed, with values that stayed held after they were accepted or copied. And an owner who takes a replaced held value back from the history does so with `set`, which writes the same bytes.

A fix needs a mark in each edit of this release that sets such a value, so that only unmarked ones are doubted, and a command that ends the doubt either way. Edits of 0.5.0 to 0.7.0 would be doubted too, since nothing tells them from those of 0.4.0.
Since the version gate, this takes an `undo` on 0.4.0 after a removal, and before that device's upgrade.
