# Two crossed purges, one of them final, gave back half a record

State: fixed

**Found by** a model tester (the fixes to the commands and to purges). Case: `crossed-purge-now-gives-half-a-record`.

**How it showed.** A phone changed a password and purged the record, while a laptop purged it with `--now`. The laptop's `undo --paper`
brought back the new password with no user name, under the record's own path and with no warning.

**Cause.** The phone's purge names changes under the laptop's line, which are not read. A missing change raised doubt only with a damaged attic or a gap.

**Fix.** If a purge names a missing change and the record lacks its creation, it is unsure: it comes back as `PATH (last seen)`, with a warning.

**Not taken.** Doubting every missing change once there is a line: snapshots let go of replaced changes, so whole records would lose their paths.

**Test.** `TestWhatIsLeftOfAFinallyPurgedRecordDoesNotTakeItsPath`.

**Cost.** None in format. The phone's own undo may still bring back one record for each of the two purges, since they removed different values.
