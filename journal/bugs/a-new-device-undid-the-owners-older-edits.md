# A new device undid the owner's older edits with the thief's

State: fixed

**Found by** a model tester, with the real programs.

**How it showed.** The owner had saved passwords on his phone. He paired a desktop, removed the stolen phone there, and asked to undo only what it had done since the theft. That undid every edit that the phone had ever made: dead passwords became current, and records went to the trash.

**Cause.** An edit counts as recent by its arrival, since a thief sets his own clock. On a device that was paired lately, everything has just arrived, so no time that he typed could pick among them.

**Fix.** `RecentChanges.Older` has the edits that are dated before that time. They are still listed. A terminal asks about them apart, the command that a script is given leaves them out, and so does the page's "Tick all".

**Test.** `TestUndoingARemovalAsksApartAboutEditsThatOnlyArrivedLately`.
