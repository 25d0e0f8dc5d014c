# A device that is seldom used kept purged passwords for months

State: fixed

**Found by** a model tester, in a compressed year on the real programs.

**How it showed.** A tablet is used once in ten days. 120 days after a purge the paper key still brought the password back there, and `status` gave it more days.

**Cause.** The attic went by the store's age, to which a start adds a day at most so that a clock which jumps destroys nothing. So it lasted for 30 starts.

**Fix** (`replica/attic_dates.go`). The 30 days also end by the calendar, if the device's own clock and a peer's latest statement both say so. That statement must be within a week of the own clock, and no peer may have been measured over a day behind.
A file gets its date by the same evidence, so one that was erased under a slow clock is not ended by putting that right.

| Not taken | Why |
|---|---|
| Add a confirmed sleep to the age | The age also times the wait over holes, which means days in which the device ran. And a sleep that is confirmed late would count for files made after it |
| The time in the file's name | It is by one clock, which may have been slow |
| Ask every peer | One in a drawer would keep the others' attics as long as before |

**What is left.** A device that hears no peer has one clock, and still counts the days on which it runs. The days end early if its clock jumps and a peer's jumps alike, before any other has been measured.

**Test.** `TestTheAtticEndsByTheCalendarOnlyIfTwoClocksSaySo`. Its first two cases failed before, and the other seven guard the fix.
