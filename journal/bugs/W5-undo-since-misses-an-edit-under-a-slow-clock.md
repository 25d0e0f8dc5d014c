# `undo --since` passes over an edit that this device made while its own clock was slow

State: limit

Such an edit cannot always be dated. `undo` then leaves it, and says where it has stopped.

**Found by** a reading of the [fix for peers' clocks](W5-undo-since-trusts-a-wrong-clock.md). A test of the command then reproduced it.

**How it showed.** The clock is two days slow while a bad edit is made, and is then put right. `undo --since` with a time just before that edit undid the later ones, exited 0, and said nothing of it.

**Cause.** The edit's stamp and its time of arrival both come from the one wrong clock, so they agree.

**Fix.** The device compares each reading of its clock with the last, also across a restart. It notes a step back of over five minutes, and the first reading that has caught up. An edit of its own between the two may be
as late as that reading, so `log`, `undo` and `undo --paper` name it, and `undo EDIT` takes it back. It is not undone unasked: a fast clock that is put right makes the same step, and the edits after that are good.

**Not chosen.** Looking for the step among the stored edits' times. That needs an edit in the hours before the step, where this needs only that the device ran.

**Found on the way.** A peer's skew that was measured by the slow clock stayed in use, and dated that peer's edits two days early as well. Such skews are now [put back](W5-a-slip-of-the-own-clock-spoils-skews.md) when the clock catches up.

**What is left, and why no fix exists.** A device that was last used a week ago starts two days slow, saves an edit, and has its clock put right. Another is right throughout, saves the edit two days ago, and is then switched off.
Both read the same times in the same order, and store the same bytes. The edit must be undone in the first and kept in the second.
So it is kept in both, and before it asks, `undo --since` names the last edit of each device that stays. If the owner knows that one to be older, so are the rest. `undo --paper --since` does not name it.
Other devices are not told of a step, so run `undo --since` on the device that made the edits.

**Tests.** `TestUndoSinceNamesAnEditMadeAfterThisDevicesClockSteppedBack`, which was expected to fail, and `TestUndoPaperSinceNamesAnEditThatTwoClocksDateApart`.
`TestUndoSinceNamesAnEditMadeUnderAClockThatNeverSteppedBack` holds the safe side of what is left: the edit stays, is named, and can be undone by that name. It replaces a test that wished for it to be undone.

**Cost.** About 25 bytes of state for each of the last 16 steps (field `125`, which 49c67af passes over). After a fast clock, good edits are named until `--since` is past the time that it showed.

**Second reading.** A model that wrote none of this finds that it is a limit. A device that nobody else heard has only its own clock, and any edit may be such a one, so it could refuse only every `--since`. It changes nothing, and names the edit. `undo --paper --since` should name it too.
