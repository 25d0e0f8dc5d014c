# L2. A locked device erases the last copy of a given-up edit

State: fixed

**Found by** a reading, and admitted in [last-losses](../last-losses.md): "It waits seven days, and then erases."

**How it showed.** All devices give an edit up as a hole. A backup that has it is recovered, and stays locked for a week. It erases the edit to its attic, and the others keep the old password for good.
On 49c67af both new scenarios fail `lost-edit` in 5 of 5 seeds.

**Cause.** The list of edits that a checkpoint lacks is inside the snapshot, which a locked device cannot read. It could only guess that it had come late, and the seven-day timer overrode the guess.
By reading, the guess also missed a device that came late without crossing a gap.

**Fix.** No timer overrides it. The difficulty is the other promise: a NAS is never unlocked, and must still erase purged values. So it has to know exactly whether it has such an edit.

| Option | Why not, or why |
|---|---|
| Never erase while locked if a checkpoint did without anything | The list is carried on for ever, so one theft would end all erasing on every NAS |
| Remember having agreed on the holes | A restored disk, an approval and a hole filled late each needed a special case |
| Have unlocked peers ask for the lacked edits by hash for ever | Fills the list of wants, and does nothing for a copy that is only in an older snapshot |
| Number the lacked edits in the header | Chosen. Holes are nearly always a few runs of one author's numbers, and the test needs no memory of the past |

A device that has a numbered edit, or an older snapshot that covers one, does not erase until it has been unlocked and has written its copies. Meanwhile it shows a local-only edit.

**Tests.** `given-up-edit-outlasts-the-week` and `given-up-snapshot-outlasts-the-week`. `locked-witness-of-holes-erases` shows that other locked devices still erase.
Its first two versions passed with the numbers taken out: in one the device stored no edit at all, and in the other it erased to an earlier checkpoint. `TestALockedDeviceKeepsWhatAnOlderCheckpointMayLack` covers checkpoints of 49c67af.

**Cost.** Key 43 in a checkpoint's header, about 25 bytes a run, only after holes were given up. 49c67af ignores unknown keys. A locked device that has a last copy keeps purged values until it is unlocked.
So does any locked device under a checkpoint of 49c67af that gave up holes, until it is unlocked or an upgraded device writes the next one.

## The neighbouring suspicion

[exact-history](../exact-history.md#holes-that-are-given-up-too-early) says that edits survive "only in attics" if every device erases the old checkpoint before its author is approved. I could not make that lose a value.
The values are salvaged before the holes are given up, and stay held in each later checkpoint. `approved-after-its-edits-were-given-up` waits until the attics have expired and then accepts the password. It passes on 49c67af too.
