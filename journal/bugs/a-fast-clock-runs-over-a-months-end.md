# A server's fast clock that runs over a month's end zeroes its count

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A server's clock was days ahead, passed the end of the month, and was then put right. The month's traffic so far was forgotten.

**Cause.** The server sees the same times as when a right clock passes the month's end and is then set back wrongly.

**What failed.** [Taking the old count up again](a-fast-clock-zeroes-the-monthly-count.md) in both cases forgot the traffic under the slow clock.

**Fix.** It takes the old count up again, and what follows counts for both months.

**Test.** `TestAClockThatCrossesAMonthsEndBothWaysLosesNoTraffic`. Its first case failed before.

**Cost.** After a fast clock, the next month begins with the traffic since the correction. A clock that falls back into a spent month has the server refuse until it is right. One more key in `traffic.json`.
