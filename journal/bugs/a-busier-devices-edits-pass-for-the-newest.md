# A busier device's edits pass for the newest

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A device edits before it has synced with one that has made more edits. All clocks are right. `log` and `history` then list its edit below the older ones, or `log` leaves it out of its 50 lines, so undoing the top line undoes another edit.
If both changed one record, listings and exports date it before its last change.

**Cause,** by a reading. `LogOf` and `NewestFirst` sort by the logical clock first, and `summarize` dates a record by the first write in that order.

**Fix.** `log`, `history` and exports go by time, but put nothing before what its author is known to have seen. A record is dated by the latest of its concurrent edits.

**Not chosen.** Time alone: a slow clock would list an edit below the one that it replaced.

**Tests.** `TestTheLogBeginsWithTheNewestEdit` and `TestARecordIsDatedByItsLastChange`.
