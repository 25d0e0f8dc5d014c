# An import replaced a date of 1970-01-01

State: fixed

**Found by** a model tester (the clients), and repeated with the real programs.

**How it showed.** An entry dated exactly 1970-01-01 00:00:00 UTC got its other date, or the time of the import. So did an earlier version.

**Cause.** Inside an import, a time of 0 meant that the file had none.

**Fix.** That moment has a value of its own, `records.Epoch`, until it is stored. A bare `0` in another product's file still means no date.

**Test.** `TestAnImportKeepsTheFirstMomentOf1970`.

**Cost.** None. A product that spells out that date for "never" now gets it back as written.
