# Changing `--month-starts` forgot the month's traffic

State: fixed

**Found by** a model tester.

**How it showed.** A restart with a later day that had passed counted from zero, which allowed twice the cap in one billed month.

**Cause.** Any later start of the month was taken for a new month.

**Fix.** At the start, a count whose month overlaps the present one becomes the present one's.

**Test.** `TestAnotherFirstDayKeepsTheCountUntilThatDay`.

**Cost.** In that month the count may include traffic from before the new first day.
