# A device that is seldom used kept purged passwords for months

State: fixed

**Found by** a model tester, in a compressed year on the real programs.

**How it showed.** A tablet is used once in ten days. 120 days after a purge the paper key still brought the password back there, and `status` gave it more days.

**Cause.** The attic went by the store's age, to which a start adds a day at most so that a clock which jumps destroys nothing. So it lasted for 30 starts.

**Fix** (`replica/attic_dates.go`). The 30 days also end by the calendar, if the device's own clock and every peer's latest statement say so, and one of those is within a week of the own clock.
A file is dated by the latest of those clocks, once a peer bears the own one out, so one that was erased under a slow clock is not ended by putting that right.

| Not taken | Why |
|---|---|
| Add a confirmed sleep to the age | The age also times the wait over holes, which means days in which the device ran. And a sleep that is confirmed late would count for files made after it |
| The time in the file's name | It is by one clock, which may have been slow |
| One peer's word, unless another has been measured a day behind | Built first. The simulator broke it within 150 seeds: two of four clocks jumped alike, and the attic was gone before the other two were heard |

**A fault of this fix.** The scenario `restored-device-keeps-a-given-up-edit` then lost an edit: a device had erased too early under the old rules, and its attic, the last copy, ended after 40 days and eight starts.
The calendar now does not count while edits are missing or given up.

**What is left.** A device with no peer, or beside one that stays silent, still counts the days on which it runs, and `status` says so. The days end early if every device's clock jumps alike.

**Test.** `TestTheAtticEndsByTheCalendarOnlyIfEveryClockSaysSo`. Its first two cases failed before, and the other seven guard the fix.
