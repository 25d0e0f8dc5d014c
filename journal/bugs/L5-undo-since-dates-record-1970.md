# `undo --paper --since` dated a record 1970

State: fixed

**Found by** a model tester (the fixes to the commands and to purges). Case: `undo-since-dates-record-1970`.

**How it showed.** A record came back with the right values, modified on 1970-01-01.

**Cause.** A record's date is that of its state mark. A snapshot, here the floor, forgets a replaced mark, and the later mark was among the edits to leave out.

**Fix.** A record that comes back with no mark gets one, with the time of its latest change that comes back.

**Test.** `TestARecordThatComesBackFromAFloorHasADate`.

**Cost.** One small change in that edit. If the snapshot has also forgotten the record's last good edit, the date is that of the one before.
