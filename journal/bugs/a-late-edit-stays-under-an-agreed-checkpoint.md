# A thief's late edit stays applied under a checkpoint that all had agreed to

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** The laptop removes the phone, and forgets that, as a restored disk does. The phone saves an edit, and all agree to a checkpoint with it. When the removal comes to light, the edit stays applied.

**Cause.** No cut reaches under an agreed checkpoint, since the edits there are erased.

**Not fixed.** Each device that had erased now raises `contested`, which names the `log` and `undo` to run. Before, it said nothing. The edit still applies.

A disk that is put back first, and then removes a lost phone, signs the same cut. The edits past it are then the owner's, and only clocks differ. To hold them in both cases would be safe, but was not built:
a snapshot names a value's author only on its writer's word, and a locked device cannot hold part of one. To drop the checkpoint would hold the whole vault.

**Test.** `TestALateEditIsHeldUnderAnAgreedCheckpointToo` is expected to fail, and demands the alarm. `TestNoCutReachesUnderAnAgreedCheckpoint` holds the present rule.
