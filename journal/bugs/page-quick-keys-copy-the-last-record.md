# Quick keys copied from a row of the last search

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** With a slow daemon, `/beta`, Down and `c` copied alpha's password.

**Cause.** Down put the focus on a row that was about to go.

**Fix.** A key on such a row waits for the search, and does nothing if the row goes. The focus then moves to the first new row. A first try made Down wait, which sent the next key into the search box.

**Test.** `TestAKeyActsOnTheRowThatHasTheFocus`.
