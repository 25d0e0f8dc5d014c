# A save over a stranded value dropped it, and revived the one before

State: fixed

**Found by** a model tester.

**How it showed.** After a salvage, the owner edited a field whose latest value was stranded. Once the device had caught up, that value was in no history, the one before it was back as a conflict, and a removed field read again.

**Cause.** The save named only the stranded write. The hand-over left that out as replaced, and with it the only link that ended the older value.

**Fix.** An edit that applies is copied even if it has been replaced, unless it was purged. That holds for a folder that is paired again too, since its stranded edits lose their mark.

**Test.** `TestASaveOverAStrandedValueKeepsItAndRevivesNothing`, which failed before.

**Cost.** A few more copies in a hand-over.
