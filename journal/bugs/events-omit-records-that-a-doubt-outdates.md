# No event told an app that its records had come into doubt

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** After a move elsewhere, `Get` marked every record, and an app that followed events went on showing them as good.

**Cause.** An event named only the paths that a merge had touched.

**Fix.** Each step compares the doubts about every record with the last ones, and sends `All` if they differ.

**Test.** `TestAnEventNamesEveryRecordWhenADoubtBeginsAndEnds`.

**Cost.** An unlocked device lists its lacks in each step. That was not timed.
