# The page said "was not saved" of a save that was stored

State: fixed

**Found by** an earlier study by a model, which used the page in Chromium.

**How it showed.** The command stopped after it had stored a save, and before it answered. Import and Remove then said nothing at all.

**Cause.** A dialog knew only whether work was running. Once the call had failed it was back to "typed", and a change of screen wiped the error.

**Fix.** A call that changes something and gets no answer fails with its own kind of error, which says what may have been done. A dialog keeps that until it closes, and the message outlasts a change of screen. A daemon that stops in a call counts the same.

**Test.** `TestWorkWhoseAnswerIsLostIsNotDenied`, for a save, a deletion, an import and a removal. The case of the daemon has no test of its own.

**What the fix first missed.** Its test failed once, in Chromium on a busy machine: the word was gone after the lock. By a reading, any later message took its place, as does that of a call which fails at the lock.
Such word now stays until it is closed. The test raises a second message, and failed so before.
