# A busier device's edits pass for the newest

State: open

**Found by** a model tester, on the real programs.

**How it shows.** A device edits before it has synced with one that has made more edits. All clocks are right. `log` and `history` then list its edit below the older ones, or `log` leaves it out of its 50 lines, so undoing the top line undoes another edit.
If both changed one record, listings and exports date it before its last change.

**Cause,** by a reading. `LogOf` and `NewestFirst` sort by the logical clock first, and `summarize` dates a record by the first write in that order.

**Fix.** None was tried. One idea: order concurrent edits by their times, and date a record by its latest current write.

**Test.** `TestTheLogBeginsWithTheNewestEdit` and `TestARecordIsDatedByItsLastChange`, expected to fail.
