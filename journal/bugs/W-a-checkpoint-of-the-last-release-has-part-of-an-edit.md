# A checkpoint that 49c67af writes can have part of a large edit

State: open

**Found by** a reading of the [fix for this release's checkpoints](W-a-checkpoint-brings-part-of-an-edit.md).

**How it shows.** A device that still runs 49c67af has part of an edit of over 384 KiB, and writes a checkpoint. A device of this release that takes it across a gap shows that part with no warning, until the rest comes.
One that has the part itself hides it, and [does not erase](S3-part-of-an-edit-stops-erasing.md) to that checkpoint meanwhile.

**Cause.** That release neither leaves the part out nor names it.

**Why the receiver cannot mend it.** It has the part only as a link, which does not say that more follows, and merged into the snapshot. To warn whenever a checkpoint's parent is an edit would be to warn after nearly every gap.
Devices of this release could refuse to erase to such a checkpoint, but the one that wrote it erases and passes it on all the same.

**Test.** `TestACheckpointOfTheSecondReleaseBringsNoPartInSilence`, expected to fail.
