# `undo --since` went by the author's clock, even if that was known to be wrong

State: fixed

**Found by** a model tester (leads): `undo-since-trusts-wrong-clock`.

**How it showed.** With a phone that was an hour fast, `undo --device phone --since T` also undid a good edit from before T. With one that was slow, the bad edit stayed. `status` knew of the skew, and `undo` said nothing of it.

**Cause.** T was compared with the author's stamp. So it was in `log --since` and `undo --paper --since`.

**Fix.** All three ask `MadeAt`, which takes off the skew that `status` reports, and never gives a time after the edit's arrival. The log shows that time. `undo` also names a device whose clock is off, since it may have been off by another amount then.

**Not chosen.** The time of arrival alone: a phone that syncs once a week would have a week's good edits undone.

**Test.** `TestUndoSinceGoesByWhenEditsWereMade`, which was expected to fail.

**Changed tests.** It took a warning for enough, and had only the fast clock. It now demands the right values with a fast and a slow one.

**A regression.** A model tester (the fixes to records) let an edit arrive while this device's clock was two days slow. The cap dated it two days ago for good, and `undo --since 1h` passed over it in silence.
A fast author and a slow receiver leave the same two times, so either guess undoes the wrong edits for someone. `log`, `undo` and `undo --paper` now name each edit that arrived before `--since` and is stamped after it;
`undo EDIT` takes it back. The log's JSON has the second time as `stamped`. Test: `TestUndoSinceNamesAnEditThatArrivedUnderASlowClock`.
For `undo --paper`: `TestUndoPaperSinceGoesByWhenEditsWereMade` and `TestUndoPaperSinceNamesAnEditThatTwoClocksDateApart`.

**What is left.** An edit that this device made under its own slow clock [is named only if the clock stepped back](W5-undo-since-misses-an-edit-under-a-slow-clock.md). 

**Since then.** An edit is also named if it arrived after `--since` and its author's clock has never been measured, or is slow by under five minutes. Test: `TestUndoSinceNamesALateArrivalWhoseClockMayBeSlow`. A clock that was last measured as right is still believed.

**Cost.** One look-up for each line of the log. Not measured.
