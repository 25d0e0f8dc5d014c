# A follower leaves behind a save of an equal value

State: fixed

**Found by** a model, with [random scripts of commands](../a-model-of-every-command.md) on replicas in memory.

**How it showed.** Before a move, and unseen by the first device, one follower saves the present password again and the other changes it. Only the change is held. Accepting it gives no conflict, although it had not seen the save. The password stays in the history.

**Cause.** `Bring` drops a write that equals the shown value, to spare the owner a question.

**Fix.** It is brought like any other. An equal value is not a seen one.

**Cost.** One more held value to settle.

**Tests.** `TestCarriedWrites` in `lab/edits`.
