# A follower leaves behind a save of an equal value

State: open

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it shows.** Before a move, and unseen by the first device, one follower saves the present password again and the other changes it. Only the change is held. Accepting it gives no conflict, although it had not seen the save. The password stays in the history.

**Cause.** `Bring` drops a write that equals the shown value, to spare the owner a question.

**What was tried.** No fix was built. Bringing it would list a held value that equals the present one.

**Tests.** `TestKnownBugs` in `lab/edits`, expected to fail.
