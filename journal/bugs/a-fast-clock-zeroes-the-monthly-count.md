# A server's clock that runs into the next month zeroes its count of traffic

State: open

**Found by** a reading of the code.

**How it shows.** A server with `--monthly-cap` starts once with a clock that is in a later month. Once the clock is put right, the count is 0, so the month's traffic can pass the cap.

**Cause,** by a reading. The file keeps the count of one month only.

**Fix.** None was tried. One idea: keep the count of the month before as well.

**Test.** `TestTheCountOutlivesAStartWithAClockThatIsAhead`, expected to fail.
