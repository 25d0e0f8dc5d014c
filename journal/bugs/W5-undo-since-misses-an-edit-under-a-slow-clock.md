# `undo --since` passes over an edit that this device made while its own clock was slow

State: open

**Found by** a reading of the [fix for peers' clocks](W5-undo-since-trusts-a-wrong-clock.md). A test of the command has since reproduced it.

**How it shows.** The clock is two days slow while a bad edit is made, and is then put right. `undo --since` with a time just before that edit undoes the later ones, exits 0, and says nothing of it. `undo EDIT` takes it back.

**Cause.** The edit's stamp and its time of arrival both come from the one wrong clock, so they agree.

**A fix, not tried.** Name each edit that is dated before `--since`, and was stored after one that is dated after it. That would miss the first edits of the period, as in the test, and would name good ones after a fast clock.
To catch those, a device must note when its clock steps back.

**Test.** `TestUndoSinceFindsAnEditMadeUnderThisDevicesSlowClock`, expected to fail. It first passes with a right clock.
