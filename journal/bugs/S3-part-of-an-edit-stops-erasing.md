# No purge is erased while a device has part of an absent device's large edit

State: open

**Found by** a reading of the [fix that hides such a part](W-a-peer-shows-part-of-a-large-edit.md), which brought it. A test of the replica has since reproduced it.

**How it shows.** A device sends part of an edit of over 384 KiB, and stays away while it is still paired. A device that has the part erases no later purge, where seven days are promised.
Every read warns meanwhile. The wait ends when the rest comes, or when the absent device is removed.

**Cause.** `ripe` refuses a checkpoint that covers a hidden part, since only the edits themselves let the records be shown without it.

**Not taken: ending the wait after a week,** as [other waits for an absent peer](S3-erasing-waits-for-an-absent-peer.md) end. The part would then show, with the alarm `cut-edit`. That brings back the half-moved folder which
`TestAnUnfinishedEditStaysHiddenWhileItsAuthorIsAway` forbids, so it trades one broken promise for another, and a wrong answer is the worse.

**A fix, not tried.** An unlocked device could keep a private snapshot without the parts, and then erase. A locked one would still wait.

**Test.** `TestAPurgeIsErasedBesidePartOfAnAbsentDevicesEdit`, expected to fail. It first passes with no part sent.
