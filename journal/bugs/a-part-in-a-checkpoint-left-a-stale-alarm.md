# Part of a large edit in a checkpoint cast no doubt, and its alarm outlasted it

State: fixed

**Found by** a model that read what [an earlier fix](W-a-checkpoint-brings-part-of-an-edit.md) had left. A test then reproduced both.

**How it showed.** A device took a checkpoint with half a folder move. It raised `cut-edit`, but reads knew only that it was behind, which they do not mention while a round is fetching.
If the rest then came inside another checkpoint, the alarm stayed.

**Cause.** Only a checkpoint of 0.4.0 counted as ending in a part. And a link does not say that it continues an edit.

**Fix.** A named part whose rest a peer has counts as history that is absent. A checkpoint lists the parts that earlier ones had named and that it has whole, which ends their alarms.

**Not chosen.** Hiding the part: the snapshot has it merged in. Ending the alarm when a later checkpoint no longer names the part: that is also so once its author has acknowledged a real cut.

**What is left.** The alarm for a part that no checkpoint has named stays until it is acknowledged, if its rest comes in a snapshot. So does one beside checkpoints of 0.6.0.

**Test.** `TestAPartInACheckpointIsInDoubtUntilTheRestComesInAnother`.

**Cost.** An optional field in a checkpoint's header, which 0.6.0 ignores.
