# A thief's late edit stays applied under a checkpoint that all had agreed to

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** The laptop removes the phone, and forgets that, as a restored disk does. The phone saves an edit, and all agree to a checkpoint with it. When the removal comes to light, the edit stays applied.

**Cause.** No cut reaches under an agreed checkpoint, since the edits there are erased.

**Not fixed.** Holding single values of a snapshot by their authors has not been tried.

**Test.** `TestALateEditIsHeldUnderAnAgreedCheckpointToo` is expected to fail. It works on replicas, and first passes with no checkpoint. `TestNoCutReachesUnderAnAgreedCheckpoint` holds the present rule, so a fix must change it.
