# A device gave up edits, if it was handed an agreed checkpoint and no device that agreed was left

State: fixed

**Found by** the simulator's check `given-up`, default seed 500229. It was not tried on the real programs.

**How it showed.** All devices erase to a checkpoint by agreement. Two disks are then put back to before it. One takes the checkpoint from the third device, across a gap. The other removes that third device before it has synced,
so its cut is short of the checkpoint. Every value under the checkpoint that neither disk had was then held, with a warning. So were [the values that those had replaced](L12-old-values-are-not-salvaged.md).

**Cause.** Only a device that has itself erased to a checkpoint answers a later cut with a keep. For that it needs each peer's statement, and the giver passed on none whose author had spoken lately or used the mailboxes.

**Fix.** A device that is being refilled is passed every statement that uses a checkpoint and is news to it. It then erases by the ordinary rule, on each member's own signature.

**Not built.** Believing the giver that the checkpoint was agreed. A thief could say the same of one with his late edits.

**What is left.** The values are still held if the device has not seen all agree by then, or has a removal to confirm. In the seed, the checkpoint's author had removed a device, and erased without it.
That device and one that it had paired were then recovered, and removed the author. Neither had ever agreed, and they have the same bytes as if a thief had removed the owner and written a checkpoint.
`held accept` brings the values back, with their history.

**Tests.** The scenario `checkpoint-outlives-all-who-agreed` failed 5 seeds of 5, and passes 10 of 10. `TestOldValuesOutliveAllWhoErasedByAgreement` has what is left.

**Cost.** One statement for each other device, in the first answers to a restored or joining one. Not timed.
