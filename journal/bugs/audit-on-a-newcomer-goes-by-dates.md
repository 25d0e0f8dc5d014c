# `audit` on a new or upgraded device missed a password that was saved unaware of a removal

State: fixed

**Found by** a model tester, as what is left of [the misses of `audit`](audit-forgets-what-a-removed-device-knew.md). It was shown through the library only.

**How it shows.** The laptop removes the phone. The NAS has not heard, and saves a password under the key that the phone has. All erase their history, and a tablet is then paired.
The laptop and the NAS list that password as `exposed`. The tablet does not, since it is dated after the removal.
Nor does a device that erased that history under an earlier release, before its upgrade. Every device misses it if the removal is of [format version 1](audit-lists-everything-after-an-old-removal.md).

**Cause.** Only the erased edits showed who had heard. Each device notes that for itself as it erases, and a welcome does not carry the note.
Earlier releases made no note. An act of version 1 is no part of the history, so nothing shows what came after it.

**Fix.** A device that cannot know says so. It keeps one time: when the last history came that it has no note for, whether as a snapshot, from an earlier release or in version 1.
A password from that history which is dated after a removal is `exposed`, with the words "may be known". One that the remover itself saved is not. A move carries the doubt.
An edit that is still stored after the removal is erased is judged by its key, so there is no doubt about it.

| Option | Verdict |
|---|---|
| The note in the welcome or the checkpoint | not tried. It changes a format, and helps only a newcomer |
| One warning that the list may be short | not built. It names nothing to change, and never ends |
| List what cannot be ruled out | taken. Changing the password ends it |

**Price.** A newcomer also lists a password that a third device changed in time. A device that saw the history under 0.6.0 leaves that out, and is right.

**Tests.** `TestANewcomerSaysWhatMayHaveBeenSavedUnawareOfARemoval`, `TestWhatAnEarlierReleaseErasedMayBeExposed` and `TestARemovalOfVersionOneExposesNoLaterPassword` failed before.
`TestANewcomerJudgesAStoredEditByItsKey` fails without the rule about keys. `TestADeviceThatSawTheHistoryStaysSure` bounds the price. On the real programs, the password was listed on both devices after an upgrade from each of 0.3.0, 0.4.0 and 0.5.0, erased or not.
Those releases have no move and no purge of history. A record that 0.5.0's `undo --paper` brought back was listed too.

**Wrong at first.** The one time was the newcomer's own. A second model found, on the real programs, that the password was still missed if that clock was an hour slow at the pairing, or the writer's an hour fast.
The device now also keeps each author's highest number in that history, takes the checkpoint's date if that is later, and doubts a value that is dated after the edit which rewrote it.
Three of the four cases of `TestAWrongClockHidesNothingFromANewcomer` failed before. By a reading, one case is left: a password dated after the pairing by a fast clock, whose history is purged after that date.
