# A device gives up edits, if it was handed an agreed checkpoint and no device that agreed is left

State: open

**Found by** the simulator's check `given-up`, default seed 500229. It was not tried on the real programs.

**How it shows.** All devices erase to a checkpoint by agreement. Two disks are then put back to before it. One takes the checkpoint from the third device, across a gap. The other removes that third device before it has synced,
so its cut is short of the checkpoint. Every value under the checkpoint that neither disk had is then held, with a warning, also one whose author is still paired. The values that those had replaced leave the history.
No present value is lost: with `given-up` switched off, every other check passes. In the seed, two recoveries of removed folders take the place of the restored disks.

**Cause.** Only a device that has itself erased to a checkpoint counts it as agreed, and answers a later cut with a keep. Here each of those is removed, lost or put back. The device that was handed it has holes, and repairs them as
[earlier releases did](../given-up-edits.md). So that code is reachable with no liar and no upgrade, if rarely.

**Not built.** Believing the giver that the checkpoint was agreed. A thief could say the same of one with his late edits, to a device that has yet to hear of his removal, which would then keep them for good.

**What to do.** After you put a disk back, sync it before you remove a device. Afterwards, `held accept` brings the values back.

**Test.** `lab/sim/known/checkpoint-outlives-all-who-agreed.txt` fails 5 seeds of 5, and none if the second disk is left as it was.
