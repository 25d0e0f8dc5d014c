# A server's fast clock that runs over a month's end zeroes its count

State: open

**Found by** a model tester, on the real programs.

**How it shows.** A server's clock is days ahead, passes the end of the month, and is then put right. The month's traffic so far is forgotten.

**Cause.** The server sees the same times as when a right clock passes the month's end and is then set back wrongly.

**What was tried.** [Taking the old count up again](a-fast-clock-zeroes-the-monthly-count.md) in both cases forgot the traffic under the slow clock. Untried: do so, and count that traffic for both months, as is now done for a server that was off.

**Test.** `TestTheCountOutlivesAFastClockThatRunsOverTheMonthsEnd`, expected to fail.
