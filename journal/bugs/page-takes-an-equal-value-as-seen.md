# The page's save took an equal value as seen

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A password went from A to B and back under an open editor. Saving C made no conflict.

**Cause.** The mark of what the editor had seen covered only the value.

**Fix.** It also covers the author and time of the save, which a purge of the history keeps.

**Test.** `TestASaveDoesNotTakeAnEqualValueAsSeen`.

**Cost.** Showing or saving a record also reads its history (not timed).
