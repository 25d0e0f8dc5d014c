# A server's clock that runs into the next month zeroes its count of traffic

State: fixed

**Found by** a reading of the code.

**How it showed.** A server with `--monthly-cap` starts once with a clock that is in a later month. Once the clock is put right, the count is 0, so the month's traffic can pass the cap.

**Cause,** by a reading. The file keeps the count of one month only.

**Fix.** The file also keeps the count of the month that the clock last left. A clock that comes back to that month takes its count up again, and adds what was counted while it was ahead.
A first form took any clock in that month for a corrected one. A model tester showed that traffic under a slow clock was then forgotten (`TestTrafficUnderAClockThatIsBehindCountsForThisMonth`). The clock must now be no earlier than when that month was last seen. If the server was off from then to the month's end, the two cases look alike, and the traffic counts for both months.

**Test.** `TestNoMonthsCountIsLostToAStartWithAWrongClock`, which failed before. `FuzzParse` covers the file.

**Cost.** Three more keys in the file, which earlier releases ignore.
