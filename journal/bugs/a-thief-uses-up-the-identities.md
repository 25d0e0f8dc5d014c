# A thief can use up a vault's identities

State: open

**Found by** a model that read the known limits.

**How it shows.** A stolen unlocked device admits 3,500 identities. The owner's devices can then neither pair nor renew. Nothing is lost, removals and `recover` still work, and `paper-key replace` ends it.

**Cause.** A checkpoint has a tip for each device that has ever written, and must fit one revision.

**Why it was filed as a limit.** An admission by the stolen device and one by its owner are the same bytes until the removal, which leaves in force those that it knows. So any bound that the owner may reach, a thief may reach. The device takes the safe side: it refuses the next pairing, and names the way out, where to go on would leave a history that no checkpoint can hold. Nothing is lost or disclosed.

| Option | Why not |
|---|---|
| A cap for each signer | Each of the thief's identities has its own |
| A cap for each line of descent | It hits the owner, whose devices all descend from the first |
| A reserve that only the paper key may use | It exists: `recover --backup --keep` adds a device past the bound |
| Checkpoints that leave out removed devices | It would end this with no move, but changes what a checkpoint and a cut prove. Not tried |

**Test.** `TestOnlyThePaperKeyAdmitsOnceAThiefHasUsedUpTheIdentities` tries the gate alone. Only the error's words have changed.

**Second reading.** A model that wrote none of this finds that it is not a limit, and has opened it again. The admissions look alike only until the removal, and the harm outlasts that. The table's last row is a fix that was not tried.
The test now also wishes that the owner can pair, and is expected to fail in that. A fix will have to add the removal to it.

**Why it stops at the format,** by a reading; nothing was built. The obvious step is not to count identities that are removed. But the bound is checked by each device that receives an admission, so one on an earlier release would refuse the owner's new device, and all that follows it.
And the thief can have each identity write once. Its tip must then be among a checkpoint's parents, with its signature, and the checkpoint would not fit. So the table's last row is needed, and that is a new kind of checkpoint.
