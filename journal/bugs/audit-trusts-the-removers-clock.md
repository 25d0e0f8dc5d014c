# `audit` listed nothing after a removal under a wrong clock

State: fixed

**Found by** a model tester, with the real programs. The laptop's clock is an hour out while it removes the phone, and is then set right. With a right clock each answer was right.

| Its clock was | Then | `exposed` |
|---|---|---|
| fast | `paper-key replace` within that hour | listed nothing |
| fast | `purge --history` within that hour | missed that record |
| slow | history is erased, and a device is paired | there, missed all that was saved in the hour before |
| slow | history is erased, as it also was just before | the same on the NAS (shown through the library only) |

**Cause.** A rewritten value counted only if the rewriting was dated after the removal. And the note that is made at erasing had only the stored edits with a later date, so all others were judged by theirs.

**Fix.** A value whose date is not its edit's counts as rewritten, whenever that was. The note has how far each author had written before it heard, whatever the dates. A newcomer takes as much as it can from the removal's parents.
The note is kept only if an unaware edit or checkpoint is dated after the removal, or if history that is already erased arrived after it by this device's clock.
Kept always, it took the state from 1 kB to 38 kB in `TestPairingOutlastsVisitors`.
At first only the dates counted. A device that had saved a password with its clock an hour fast, and erased that before the removal, then missed it. The remover did not, even of its own, since the removal's parents cover those.

**Limits.** A password that was changed before the date on the removal may be listed again, once history is erased or moved. A [newcomer](audit-on-a-newcomer-goes-by-dates.md) lists the rest as "may be known".
Without a note, an erased edit that a fast clock dated after the removal is judged by when it arrived. Only 256 arrivals are kept for each author, and what happens beyond that was not tried.

**Test.** Four of the eight cases of `TestAWrongClockHidesNoExposedPassword` failed before. So did one of the two of `TestAPasswordDatedAheadAndErasedBeforeARemovalIsExposed`, while only the dates counted.
