# A thief's rubbish key stops all erasing, even after his removal

State: open

**Found by** a reading of the documented limits.

**How it shows.** A stolen, unlocked device writes an edit under a key that it grants to the paper key alone, as rubbish. From then on reads warn, no device writes a checkpoint, and so no purge is erased. Removing the thief does not end it. `recover --keep-others` does.

**Cause.** Only the paper key can tell such a grant from an honest one, and no checkpoint may cover an edit that applies and was not read. That rule ended [real losses](../last-losses.md).

**Tried.** Nothing yet. The owner could be allowed to discard an unreadable edit of a removed author, as he can a held one. The test would then gain that step.

**Test.** `TestAPurgeIsErasedOnceTheAuthorOfARubbishKeyIsRemoved`.
