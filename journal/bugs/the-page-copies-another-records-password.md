# The page copied the password of another record

State: fixed

**Found by** a model tester, in Chromium.

**How it showed.** With alpha open, a search for beta, Down and `c` copied alpha's password, and said only "Copied."

**Cause.** The arrows move the focus, and the letters pressed the open record's buttons.

**Fix.** A record's letter, pressed on a row, opens that row first. The notice names the record.

**Not taken.** Opening each row that an arrow reaches: in a narrow window the open record covers the list.

**Test.** `TestAKeyActsOnTheRowThatHasTheFocus`, in Firefox.
