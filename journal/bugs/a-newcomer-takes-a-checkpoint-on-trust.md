# A new device takes a checkpoint on its author's word

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** A phone leaves a record out of its checkpoint, and its only peer is locked. A tablet that is paired after the erasing lacks the record, and has no alarm.

**Cause.** The edits are gone, so a record that was left out looks like a purged one.

**Not fixed.** Sending each member's signed agreement has not been tried, and a locked member cannot check what it agrees to.

**Test.** `TestANewcomerNoticesARecordThatACheckpointLeftOut` is expected to fail. It works on replicas, and first passes with a true checkpoint.
