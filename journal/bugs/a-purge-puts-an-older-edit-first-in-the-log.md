# A purge put an older edit first in the log

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** With right clocks, an edit made after a purge was listed above another device's later one.

**Cause.** The log guessed that an edit had seen one with the next lower logical clock. The true one had been erased.

**Fix.** The guess is gone. So an edit under a slow clock that nobody has measured is listed by its date, unless it replaces a later one.

**Test.** `TestAnErasedEditDoesNotLiftAnOlderOneInTheLog`.
