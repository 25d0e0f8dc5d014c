# Starts with a wrong date used up the 30 days

State: fixed

**Found by** a model tester.

**How it showed.** A machine with no battery clock started in the past 32 times. Seconds after a purge, the attic and the backup from before it were gone.

**Cause.** Each step forward aged the store by up to a day, also a return to a time that it had counted.

**Fix.** A clock that comes back to where it had stepped back from, or to within a day of that, counts only from there. That also covers repeated starts at one date in the future.

**Not taken.** Counting only beyond the highest reading. One start in a far year would stop all erasing until then.

**What is left.** Starts at wrong dates that each lie over a day beyond the last still add a day each. They look like a device that is seldom used.

**Tests.** The two stories "is not aged by starts" of `TestTheBackupFolder`.
