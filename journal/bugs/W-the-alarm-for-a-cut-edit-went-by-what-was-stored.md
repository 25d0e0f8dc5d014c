# The alarm `cut-edit` was missing beside a held rest, and stayed after a whole edit

State: fixed

**Found by** a model tester (the fixes to large edits): `held-rest-ends-the-cut-edit-alarm` and `checkpoint-inside-an-edit-gives-false-cut-edit`. [The fix that added the alarm](W-a-peer-shows-part-of-a-large-edit.md) brought both.

| How it showed | Cause |
|---|---|
| A device with part of an edit removed its author, and the rest then came through another. Both showed half a folder move, with no alarm. | A stored rest counted, although it was held. |
| A device took a checkpoint that ended inside an edit, and then the rest. It had the whole edit, and an alarm that said to undo it. | The part was erased, so the rest was not matched to it. |

**Fix.** The alarm is also raised where a removed author's last edit that applies says that more follows. It ends only when every later part applies, and these are found from the hash that the alarm names.

**Wrong guesses.** The first versions of both tests missed the bugs. A rest that is stored at the very time of the removal is kept, not held. And a device that takes a checkpoint erases the part only in its upkeep.

**Tests.** `TestAPartWhoseRestIsHeldHasTheAlarm` and `TestTheAlarmEndsWhenTheRestOfAnErasedPartComes`, which failed before.

**The alarm did not return**, as a model tester showed in `cut-edit-alarm-does-not-return`. A keep made the edit whole, its signer turned out to be removed, and half of the edit showed again in silence: any finding with that ID counted as told.
One that has ended is now raised again if the rest does not apply and the author's last revisions are held. Without the second test, erasing the rest could raise it. `TestTheAlarmReturnsWhenTheKeepOfTheRestStopsApplying` failed before.

**What is left.** [A part that comes only inside a checkpoint](W-a-checkpoint-brings-part-of-an-edit.md). Accepting the held rest does not end the alarm; acknowledging it does.

**Cost.** Nothing that is stored or sent changes. A commit that changes the status looks at each removed device's cut, and at an author's chain while its alarm is unresolved. Not measured.
