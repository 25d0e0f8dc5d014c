# A sleeping phone was not woken if an edit's author could not reach the push service

State: fixed

**Found by** a reading of the limits (K40), and left by the [other fixes to pushes](H7-pushes-are-not-sent.md).

**How it showed.** A laptop behind a firewall, or with pushes off, edits. A desktop gets the edit and could push, but the phone waits for its next scheduled sync.

**Cause.** Only the author pushed, so that one edit would not cost a wake from each device.

**Fix.** Any device that holds an edit pushes it once the phone has lacked it for 15 s, and 5 s more for each device with a lower ID. A woken phone greets all that are online, so the rest do not push.
No new message was needed: a push may already carry another author's edits.

**Missed at first.** A model tester (the fixes to paths) found `holder-with-own-old-news-does-not-push`: a holder looked at others' edits only if the phone lacked none of its own, even once those had been pushed.
The ration now remembers which of its own a push has covered. `TestAHoldersOwnOldNewsDoesNotHideAnothersEdit` failed before.

**Fixed later.** A holder that runs only one `sync` does not stay that long, so it now pushes as it ends, within its ration. `TestAHolderThatSyncsOnceWakesAPhone` shows that.

**Test.** `TestAHolderWakesAPhoneThatTheAuthorCannot`. Without the fix no push came.

**Cost.** A phone that is off gets up to three pushes from each device that is online, not from the author alone. Each device's replace one another at the service.
