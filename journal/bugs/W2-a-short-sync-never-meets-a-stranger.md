# Beside a hung mailbox, `sync` ended before it met a stranger

State: fixed

**Found by** a model tester (the fixes to mailboxes and restores): `short-syncs-never-meet-beside-a-hung-mailbox` and `sync-gives-up-as-it-meets-a-stranger`.
Both came with [the wait for slow mailboxes](S4-a-slow-mailbox-is-not-waited-for.md), and were never released.

**How it showed.** Two devices had each taken new keys while apart, and one was online by a relay. With one mailbox of three hung, the other's `sync --timeout 15s` failed five times of five.
With all of them hung, a plain `sync` gave up after 20 s of its 30, and said that no other device had answered.

**Cause.** Each process began the wait of 20 s anew, and dropped the steps that it had put off. And once it took those steps, nothing kept the round open for the stranger's answer.

**Fix.** `Sync` tells the scheduler its deadline. The wait for mailboxes ends 10 s before it, or halfway if that is later. After a step that was held up, the round waits for the answer.

**Failed fixes.** Shortening the wait only for a vault that is not connected missed the command, which connects first.
Waiting for the answer only while a mailbox was still unheard missed a dial that fails in the end.

**Test.** Both cases of `TestOneSyncMeetsAStrangerBesideSilentMailboxes` failed before.

**Cost and limits.** During a `sync` with less than 30 s, also a daemon's, a slow mailbox has less time to bring word of a stranger's removal: 7.5 s of 15, and never less than 2 s and six round trips.
One that needs more is like [one without the word](S4-a-removal-that-the-backup-lacks.md). By a reading, a deadline of a few seconds is still too short to meet beside a hung mailbox.
