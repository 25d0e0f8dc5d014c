# `backup verify` called a whole backup short, after an upgrade from 0.4.0

State: fixed

**Found by** a model's run of upgrades on the real programs, in 9 of 40 histories.

**Cause.** A checkpoint of 0.4.0 may end inside a large edit, unless the author's statement shows otherwise. A loaded backup has no statements of its peers.

**Fix.** If it has such a checkpoint, it takes them from the writer's state, each checked by its signature. It then judges as its writer did.

**Wrong at first.** I put that where a recovery takes over the writer's doubts, which `backup verify` does not pass.

**Test.** `TestABackupOverAnEarlierCheckpointVerifies`, on the real programs of both releases. It failed before.
