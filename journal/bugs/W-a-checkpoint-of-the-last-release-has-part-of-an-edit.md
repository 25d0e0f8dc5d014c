# A checkpoint that 49c67af writes can have part of a large edit

State: fixed

**Found by** a reading of the [fix for this release's checkpoints](W-a-checkpoint-brings-part-of-an-edit.md).

**How it shows.** A device that still runs 49c67af has part of an edit of over 384 KiB, and writes a checkpoint. A device of this release that takes it across a gap shows that part with no warning, until the rest comes.
One that has the part itself hides it, and [does not erase](S3-part-of-an-edit-stops-erasing.md) to that checkpoint meanwhile.

**Cause.** That release neither leaves the part out nor names it.

**Why the receiver cannot hide it.** It has the part only as a link, which does not say that more follows, and merged into the snapshot. To warn whenever a checkpoint's parent is an edit would be to warn after nearly every gap.
Devices of this release could refuse to erase to such a checkpoint, but the one that wrote it erases and passes it on all the same.

**Fix.** That release writes no checkpoint once it has heard of an upgraded device, so only those that it has already written matter. A warning after every such gap is then affordable.
While a base of that release ends at the last revision held of some chain, and a peer says that the chain goes on, reads warn that history is absent.

Reads also warn while no statement of that chain's paired author reaches that revision, since the rest may be with it alone. A statement that another device passes on will do.
`TestSuchAPartIsWarnedOfThoughNoPeerThatWasHeardHasTheRest` was expected to fail.

**Test.** `TestACheckpointOfRelease040BringsNoPartInSilence`, which was expected to fail. Its checkpoint now also lacks the mark that the fourth release did not write, and it requires that the warning ends.

**Cost.** Such a warning can be needless, until the next revision of that chain has come, or its author is heard or removed.
