# A device gives up edits, if it was handed an agreed checkpoint and no device that agreed is left

State: open

**Found by** the simulator's check `given-up`, default seed 500229. It was not tried on the real programs.

**How it shows.** All devices erase to a checkpoint by agreement. Two disks are then put back to before it. One takes the checkpoint from the third device, across a gap. The other removes that third device before it has synced,
so its cut is short of the checkpoint. Every value under the checkpoint that neither disk had is then held, with a warning, also one whose author is still paired. So are [the values that those had replaced](L12-old-values-are-not-salvaged.md).
No value is lost: with `given-up` switched off, every other check passes. In the seed, two recoveries of removed folders take the place of the restored disks.

**Cause.** Only a device that has itself erased to a checkpoint counts it as agreed, and answers a later cut with a keep. Here each of those is removed, lost or put back. The device that was handed it has holes, and repairs them as
[earlier releases did](../given-up-edits.md). So that code is reachable with no liar and no upgrade, if rarely.

**Not built.** Believing the giver that the checkpoint was agreed. A thief could say the same of one with his late edits, to a device that has yet to hear of his removal, which would then keep them for good.

**Not built either:** handing over the members' signed statements with the checkpoint. By a reading, that would spare the script below, but not the seed. There the checkpoint's author had removed a device, and erased without it.
That device and one that it had paired were then recovered, and removed the author. Neither had ever agreed, and to them this is exactly a thief who removed the owner and wrote a checkpoint. Its values must be held.
So holding everything is needed in any case, and a proof would only save a `held accept` after two restores and a removal. It would cost a statement for each device in every letter and bundle that crosses a gap.

**What to do.** After you put a disk back, sync it before you remove a device. Afterwards, `held accept` brings the values back, with their history.

**Test.** `lab/sim/known/checkpoint-outlives-all-who-agreed.txt` fails 5 seeds of 5, and none if the second disk is left as it was.
