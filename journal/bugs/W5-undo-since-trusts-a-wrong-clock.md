# `undo --since` went by the author's clock, even if that was known to be wrong

State: fixed

**Found by** a model tester (leads): `undo-since-trusts-wrong-clock`.

**How it showed.** With a phone that was an hour fast, `undo --device phone --since T` also undid a good edit from before T. With one that was slow, the bad edit stayed. `status` knew of the skew, and `undo` said nothing of it.

**Cause.** T was compared with the author's stamp. So it was in `log --since` and `undo --paper --since`.

**Fix.** All three ask `MadeAt`, which takes off the skew that `status` reports, and never gives a time after the edit's arrival. The log shows that time. `undo` also names a device whose clock is off, since it may have been off by another amount then.

**Not chosen.** The time of arrival alone: a phone that syncs once a week would have a week's good edits undone.

**Test.** `TestUndoSinceGoesByWhenEditsWereMade`, which was expected to fail.

**Changed tests.** It took a warning for enough, and had only the fast clock. It now demands the right values with a fast and a slow one.

**What is left.** A slow clock that this device has never measured, as of a device that it meets only by mailbox, is still believed. A skew of under five minutes is not corrected.

**Cost.** One look-up for each line of the log. Not measured.
