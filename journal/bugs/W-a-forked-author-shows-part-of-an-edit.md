# Part of a large edit showed with no alarm after its author's chain forked

State: fixed

**Found by** a model tester (the fixes to large edits): `forked-author-shows-half-an-edit-in-silence`.

**How it showed.** Only the first part of a folder move reached a peer. Its author was restored, made three edits, synced and wrote again. Half the folder was then in each place on every device, with no alarm.

**Cause.** The author's next revision names the tips of both branches. Only the parent with the previous number was checked for an unfinished edit, and that was on the longer branch.

**Fix.** Every parent by the same author is checked.

**Test.** `TestAPartOnTheShorterBranchOfAForkedAuthorRaisesAnAlarm`, which failed before.

**Cost.** None that is stored or sent. Speed was not measured.
