# A mailbox's false notices went unlogged if its next answer was forged too

State: fixed

**Found by** a model, while replacing the lab's check of the log ([which forgeries arrive](../which-forgeries-arrive.md)).

**How it showed.** The log named the mailbox and its forged answer, and left out the false notices before it: 33 in a run of 125 devices. Nothing forged was applied.

**Cause.** A notice is unsigned, and is held against the next signed receipt. An answer with an altered deposit was turned away before that, though its receipt was good.

**Fix.** Notices are held against any receipt that verifies.

**Test.** `TestAFalseNoticeIsRejectedThoughTheAnswerIsToo`.
