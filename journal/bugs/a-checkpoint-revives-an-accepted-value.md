# A checkpoint put an accepted value back in conflict

State: fixed

**Found by** a model, with [random scripts](../a-model-of-every-command.md).

**How it showed.** Two devices accepted a held record while a third discarded it. One of the two changed the password, and was removed after the other had changed it again. At the next checkpoint the first password was in conflict with the last.

**Cause.** The removed device's acceptance was void, so no snapshot kept it. Only it showed that the first change had replaced the value for which the other acceptance stands.

**Fix.** A snapshot keeps such a copy while another of the same write applies and is live. Of 2,500 scripts near the sample, 1,437 failed before and 6 after. In the one of those that I read, an undo is refused after the checkpoint, and works without it.

**Test.** `TestMendedScripts`: "a checkpoint keeps the void acceptance by which another is outdated".
