# A server's clock that runs into the next month zeroes its count of traffic

State: fixed

**Found by** a reading of the code.

**How it showed.** A server with `--monthly-cap` starts once with a clock that is in a later month. Once the clock is put right, the count is 0, so the month's traffic can pass the cap.

**Cause,** by a reading. The file keeps the count of one month only.

**Fix.** The file also keeps the count of the month that the clock last left. A clock that comes back to that month takes its count up again, and adds what was counted while it was ahead.
A clock that is wrongly in the month before looks the same, so the server may then refuse devices early, until the clock is right. That errs on the side of the cap.

**Test.** `TestNoMonthsCountIsLostToAStartWithAWrongClock`, which failed before. `FuzzParse` covers the file.

**Cost.** One more key in the file, which earlier releases ignore.
